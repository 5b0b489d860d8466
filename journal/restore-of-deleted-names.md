# Deleted names filled the log index during a restore

- **Found by:** an independent tester of backups (a model).
- **Symptom:** A cluster with 100,000 logs and 300,000 deleted names could not be restored into an identical one: "no capacity".
- **Cause:** A restore creates and deletes such names faster than a merge evicts them, and took the refusal as final.
- **Fix:** `CapacityRetry` repeats a refused write until nothing has succeeded for a minute. A log's later writes wait for each write that may need capacity, and only further entries are pipelined.
- **Rejected:** Repeating only the refused write of a pipeline: its successor would create the log at a later number, as if it were trimmed.
- **Cost:** A log's properties, snapshots and delete each wait for one round trip, while 1,024 writes of other logs are in flight. A cluster that is too small fails a minute later.
- **Test:** `BackupCommandTest.restoresMoreDeletedNamesThanTheLogIndexHolds`.
