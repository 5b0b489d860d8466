# ML1: an upgraded disk halted if its first view was never written

- **Found by:** an independent tester of the fix of [MR1 and MR2](MR1-MR2-disk-without-a-view.md) (a model). It was a regression of the check of a disk without a view.
- **Symptom:** Writes of `view` failed on a disk of 0.1.0. Its server took part in a recovery, restarted, and then halted at every start.
- **Cause:** Only a disk without records had to store a view before it was ready.
- **Fix:** Every disk without an intact view does.
- **Cost:** Such a server is not ready while that write fails. It retries every 5 s.
- **Test:** `PartialRollbackScenarioTest.diskWithRecordsButNoViewStoresOneBeforeItIsReady`.
