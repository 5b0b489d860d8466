# SG6: a damaged file `view` admitted a disk that had missed a rollback

- **Found by:** an independent tester of storage (a model).
- **Symptom:** As in [K11b](K11b-partial-rollback.md), if the returning server could not read its stored view. Its old entries replaced acknowledged ones.
- **Cause:** That file was the only record of the disk's branches, and the server continued without it.
- **Fix:** Once it has seen an epoch that a recovery could reuse, the server keeps a second file, `view-copy`, and compares the later of the two. If it has both and a read error leaves it with neither, the start fails.
- **Rejected:** Failing every start with a corrupt view. One flipped bit would keep a disk with intact entries out for good.
- **Cost:** Each change of the view is written and synced twice, for which no request waits.
- **Test:** `PartialRollbackScenarioTest.diskWithReusedEpochsAndADamagedViewStaysOut`.

## Without any intact view

- **Symptom:** With both files corrupt or missing, or the only one of [an earlier version](LR1-unreadable-view-fails-start.md), the server still joined, and served `old` in place of the acknowledged `new`.
- **Fix:** `MissingViewCheck` compares the epochs of the disk's records with the cluster's branches. Records that precede every recovery are tested by their position, as before. For later ones, the server halts and keeps its files. So it does if its records are ahead of the controllers.
- **Failed attempt:** The first version had [two gaps and a false alarm](MR1-MR2-disk-without-a-view.md).
- **Rejected:** Joining as an empty learner. That sets aside what may be the last copy, without an operator.
- **Cost:** Such a server also halts if it missed no rollback, once one of its shards has had a recovery. An operator who knows that gives it another server's `view`. One of 20,000 seeds on `06a03a8`, 41012722, corrupts both files and fails at that halt; the simulator does not excuse it. `serverWithoutViewsJoinsIfItMissedNoRollback` is expected to fail.
- **Tests:** `diskWithReusedEpochsAndNoIntactViewStaysOut` and `removedServerWithoutViewsJoinsWithTheViewOfAnother` in that class, and the model's rule `MISSING_VIEW`.
