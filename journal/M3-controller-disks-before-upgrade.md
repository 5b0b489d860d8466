# M3: controller disks from before the upgrade ignored the servers' views

**Found by** an independent tester of upgrades (a model).

**Symptom.** All controllers returned with snapshots of feature level 1, after the cluster had reached level 2. They registered the servers, and 2 of 40 logs lost an entry. With all servers running, the level rose again under a new bootstrap id, which shut them out.

**Cause.** A stored view counted only if its bootstrap id equaled the controller's, and level 1 has none.

**Fix.** A leader at level 1 registers no server that has a bootstrap id. It takes its log to be behind, and waits for `force-recovery`.

**Test.** `UpgradeScenarioTest.controllerDisksFromBeforeTheUpgradeNeedAForcedRecovery`.
