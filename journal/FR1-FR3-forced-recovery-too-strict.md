# FR1, FR3: a forced recovery at level 1 gave up intact disks

**Found by** an independent tester of the fixes for [N1b](N1b-nodes-without-bootstrap-id.md) and [M1](M1-forced-recovery-without-views.md) (a model). Both were regressions of those.

**FR1.** A server's disk had been replaced after the surviving controller's log ended. The recovery counted it, and the new check of disk ids then refused it, with the last copy of its entries. A disk that `--servers` counted, and whose incarnation the log has not seen, may now register. It is not trusted for earlier incarnations.

**FR3.** One backup had moved, and its successor was one uncommitted record behind the primary. It did not count as having responded, so the shard needed a salvage. A dropped replica now blocks a shard only if fewer replicas respond or are declared lost than it has targets.

**Tests.** `Level1DiskScenarioTest`: `diskThatWasReplacedAfterTheLogEndsJoins`, `shardReopensIfOneBackupMovedAndItsSuccessorLacksOnlyAnUncommittedRecord`.
