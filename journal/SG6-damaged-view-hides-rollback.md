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
- **Tests:** `diskWithReusedEpochsAndNoIntactViewStaysOut` in that class, and the model's rule `MISSING_VIEW`.

## Without a view, and without a rollback

That check also halted a server that had missed no rollback, once one of its shards had had a recovery. Seeds that flip a bit in both files failed, such as 41012722 of `06a03a8` and 7300612 of `746ab072`. It was taken for undecidable, but the disk only lacked the evidence: the branch of its records was stored apart from them.

| Evidence | Verdict |
|---|---|
| The boot marker | Shows that the disk is complete, not which history it has, and a reboot clears it. |
| The random process id of the disk's last incarnation | A snapshot from that process's lifetime has the same id. |
| A third file | Only makes the halt rarer. |
| One digest of all branches | The cluster cannot tell which of its earlier views to compare it with. |
| **Each shard's branch id in the write-ahead log** (chosen) | It precedes that branch's records, and is lost only together with them. |

- **Cost:** One id per recovered shard in each checkpoint. It starts no sync, so a recovery waits for none.
- **Failed attempt:** The ids were appended to the checkpoint, whose last field was already optional. They were then read as that field, which the test with a restart showed.
- **What remains:** A disk that only an earlier release has written has no ids. `view-copy` stays, since a forced recovery needs a whole view.
- **Tests:** `serverWithoutViewsJoinsIfItMissedNoRollback`, `diskWithoutViewsStaysOutIfBothHistoriesRecoveredInTheSameEpoch`, and the model's rule `BRANCH_ID`.
