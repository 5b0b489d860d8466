# OP1b: the backup of a sealed shard restarted lost logs at entry 1

- **Found by:** the developer of the fix of [OP1](OP1-restore-forgot-accepted-loss.md) (a model).
- **Symptom:** After the restore of a backup from between a salvage and `accept-loss`, a lost log reused entry number 1.
- **Cause:** The unused names of a sealed shard report the last entry number 0. The export also read them before the logs, and so missed a salvage in between.
- **Fix:** For a sealed shard, the export takes the number from the configuration in the client's view, and waits up to 10 s for a view with the seal. It reads the numbers after the logs.
- **Cost:** The restore accepts the loss, since a restored cluster has no sealed logs.
- **Test:** `SalvageAfterRestoreTest.restoreOfASealedShardReusesNoNumber`.
