# One snapshot without bytes failed every export

- **Found by:** an independent tester of forks (a model).
- **Symptom:** After a `DELETE` of 0.3.0 had only trimmed a log, each export ended with "the snapshots changed during each of 100 attempts".
- **Cause:** The log kept a catalog row whose bytes were deleted, and the export took that for a concurrent replacement.
- **Fix:** A snapshot that a read misses and that a later state still lists was not replaced. The export omits it and says so.
- **Test:** `BackupCommandTest.exportOmitsASnapshotWhoseBytesAreGone`.
