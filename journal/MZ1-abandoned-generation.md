# MZ1: an abandoned forced recovery stops failovers after the upgrade (open)

- **Found by:** an independent tester of the fix of [MG1](MG1-generation-at-level-1.md) (a model), which caused it.
- **Symptom:** A forced recovery at feature level 1 failed after one server had stored its generation, and the missing controllers returned. The repeated command exited with 0. At level 2, that server's restart made the leader refuse all commands, so one crash blocked every shard. No entry was lost, and another forced recovery ended it.
- **Cause:** The leader honors a stored generation only on a connection that began at level 2.
- **Not fixed:** No fix was tried. A leader could count as rolled back once it gets a repeated command while a server has a later generation. The fix of MG1 stays, since that bug lost entries.
- **Test:** `Level1GenerationScenarioTest.failoverWorksAfterAnAbandonedRecovery`, expected to fail.
