# SG6: a damaged file `view` admitted a disk that had missed a rollback

- **Found by:** an independent tester of storage (a model).
- **Symptom:** As in [K11b](K11b-partial-rollback.md), if the returning server could not read its stored view. Its old entries replaced acknowledged ones.
- **Cause:** That file was the only record of the disk's branches, and the server continued without it.
- **Fix:** Once it has seen an epoch that a recovery could reuse, the server keeps a second file, `view-copy`, and compares the later of the two. If it has both and a read error leaves it with neither, the start fails.
- **Rejected:** Failing every start with a corrupt view. One flipped bit would keep a disk with intact entries out for good.
- **Cost:** Each change of the view is written and synced twice, for which no request waits.
- **What remains:** If both files are corrupt or missing, or `view` is unreadable at the [first start after an upgrade](LR1-unreadable-view-fails-start.md), nothing on the disk tells its records from those of the current history, and the server joins.
- **Test:** `PartialRollbackScenarioTest.diskWithReusedEpochsAndADamagedViewStaysOut`.
