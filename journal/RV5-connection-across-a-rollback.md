# RV5: a pending connection hid a rollback from a suspended server

- **Found by:** the developer (a model), in the simulator, from a review's lead (a model) on the fix of [KC4](KC4-suspended-server-misses-rollback.md).
- **Symptom:** A primary was suspended while it was connecting to a controller, and all other disks were rolled back. It resumed, followed that controller, and kept the replaced configuration until the shard next changed.
- **Cause:** A connection that was opened before the last contact with a leader counted as proof that no rollback had occurred, although it had completed with a later process.
- **Fix:** Its age counts from its handshake.
- **Cost:** None measured.
- **Test:** `PartialRollbackScenarioTest.primaryHaltsIfItsConnectionToTheNextLeaderCompletesAfterTheRollback`. It was not run on real processes.
