# P2: During an upgrade, one of two members could not recover alone

- **Found by:** the independent tester of upgrades (a model).
- **Symptom:** In a partly upgraded cluster, two members lost power and one of them its disk. The shard stayed down until the last node was upgraded, and a new controller reported 0 blocked shards. The release recovers by itself.
- **Cause:** The rules of feature level 1 let the last of two members recover only if it has reported their configuration as settled. Level 2 needs no such report, so new servers had stopped sending it, and a new leader had stopped committing it.
- **Fix:** Both do so again below level 2. The status lists a shard that level 1 cannot recover, and says to upgrade every node.
- **Cost:** None at level 2. Below it, the release's own limit remains: a loss within about 1 s of the change to two members waits for the end of the upgrade.
- **Test:** `UpgradeScenarioTest.oneOfTwoMembersRecoversAloneBeforeTheLevelRises` and `statusNamesTheUpgradeForARecoveryThatNeedsIt`.
