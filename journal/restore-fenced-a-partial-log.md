# A failed restore had fenced a partial log, and could not continue

- **Found by:** An independent tester of the [fix that lets a restore continue](continuing-a-restore.md) (a model).
- **Symptom:** A restore failed on full disks. After they were enlarged, its repetition reported a log with 11 of 12 entries, and a third attempt refused the cluster.
- **Cause:** A log's fence waited until its entries were sent, not stored. A full disk refuses entries and accepts a fence, which then refused the missing entries as conflicts. The marker was also removed before the comparison, so any failure of that ended the restore for good.
- **Wrong guess:** I had assumed that the cluster always has a prefix of a log's writes. My test failed every write after the first failure, so it could not show otherwise.
- **Fix:** A snapshot, property, delete or fence waits for the results of its log's earlier writes. The marker is removed last.
- **Cost:** One more round trip for such a log, beside which the other logs proceed.
- **Tests:** `BackupCommandTest.restoreDoesNotFenceALogThatLacksEntries` and `continuedRestoreReportsAForeignWriteAndRespectsAConfirmation`.
