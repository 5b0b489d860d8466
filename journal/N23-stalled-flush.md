# N23: a server whose flushes stalled stayed primary

- **Found by:** an independent tester of storage (a model).
- **Symptom:** With run files blocked and the write-ahead log working, appends timed out.
- **Cause:** Only the write-ahead log was timed.
- **Fix:** A flush, checkpoint or read worker that has tasks and makes no progress for 4 s counts as a disk stall, and the server quarantines itself. Merges are not timed, since no request waits for one.
- **Test:** `PartialFailureScenarioTest`.
