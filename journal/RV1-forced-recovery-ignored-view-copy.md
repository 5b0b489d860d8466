# RV1: a forced recovery ignored the file `view-copy`

- **Found by:** a review of the fix of [SG6](SG6-damaged-view-hides-rollback.md) (a model).
- **Symptom:** With the controllers' disks lost and one server's `view` corrupt or missing, `admin force-recovery` waited for that server for ever, although its copy was intact. The only way on was `--lost`, which gives up the configurations that only this server knew.
- **Cause:** The server compared the later of both files with the cluster, but showed the controllers only `view`.
- **Fix:** It shows the copy if that is intact, and `view` is damaged or behind. A copy that lacks the disk's last incarnation does not count, since an earlier version may have run without updating it.
- **Cost:** None.
- **Test:** `ForcedRecoveryScenarioTest.serverWithOnlyTheCopyOfItsViewCountsAsAsked`.
