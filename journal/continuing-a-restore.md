# A failed restore could not continue

- **Found by:** An independent tester of backups (a model).
- **Symptom:** After any failure, the operator had to empty every data directory and bootstrap again.
- **Cause:** A restore refused a cluster that was ever written, and could not tell its own writes from others.
- **Fix:** It records its snapshot and its stage in the cluster. A repetition sends the same writes, and skips those that conflict. A conflict reports the log's end, so the stored part of a long log is not sent again. Since a conflict could also come from a foreign write, it ends with the comparison of `verify --compare`. Once the cursors' reset is confirmed, applications may have changed the logs, and it refuses.
- **Cost:** Three changes of the rules. A repetition sends each small log again, and reads everything back.
- **Tests:** `BackupCommandTest.restoreContinuesAfterAFailureAtAnyWrite` and `continuedRestoreReportsAForeignWriteAndRespectsAConfirmation`.

| Where the marker is | Verdict |
|---|---|
| A file in the backup | The directory may be read-only, and the file would outlive a wiped cluster |
| A log | Its name would stay for good, and differ from the backup |
| Nowhere: compare each log first | A wrong cluster would get some logs before the first difference |
| The quota of an unused prefix | Chosen. It needs no new format, and leaves no trace |
