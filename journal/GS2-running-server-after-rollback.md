# GS2: a server that ran through a rollback joined with other entries

- **Found by:** an independent tester of the fix of [K11b](K11b-partial-rollback.md) (a model). The developer (a model) found the other three cases in the simulator.
- **Symptom:** All other disks returned to a snapshot while one server was paused or cut off. It then joined, and a read from it returned 2 of a log's 8 entries.
- **Cause:** Only a starting server compared its branches with the controllers'.
- **Fix:** `RollbackCheck` runs before each change from the controllers is applied, and so before it can replace the stored view. A delta may omit the shard, or have a lower index, so a server also fetches the whole view after [reconnecting to a leader](KC4-suspended-server-misses-rollback.md). Peers close a new link whose view has other branches.
- **A higher index without reused epochs:** a forced recovery would adopt that server's view. It now halts if the controllers have a branch that it lacks at an index that it has passed.
- **A server that joined in the lost history:** the rolled back controllers do not know it as a holder, so their recovery records no point, and it joined even after a restart. A replica now also compares its commit with the tails in the lineage.
- **Cost:** One whole view for each server after an outage of the controllers. The halted server joins only with an empty directory.
- **Tests:** `PartialRollbackScenarioTest`, `RollbackOfAMoveScenarioTest`.
