# KS4: runs of superseded deletes were not reclaimed

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** After 100 logs were each recreated and deleted 4,000 times, 12.9 MB of runs remained instead of 18 KB.
- **Cause:** A regression of the tombstones for subscriptions. The estimate counted every obsolete delete as kept, although a merge keeps only the last of a log.
- **Fix:** A sampled delete counts as removable if another obsolete one follows within 64 changes of its run.
- **Cost:** The estimate reads those changes.
- **Test:** `ResetTableTest.runOfSupersededDeletesIsRewritten`.
