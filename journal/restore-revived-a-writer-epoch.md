# A restore accepted a writer epoch that a salvage had ended

- **Found by:** An independent tester of upgrades and restores (a model).
- **Symptom:** After `accept-loss`, a deleted and fenced name refused its old epoch. A cluster that was restored from a later export accepted it.
- **Cause:** An accepted loss replaces the state of an absent name without writing it. A read took the numbers from that state, but the properties from the storage.
- **Fix:** It takes both from the replacing state, as a write does.
- **Cost:** None. An earlier export keeps the old epoch.
- **Test:** `WriterFenceScenarioTest.readAfterAnAcceptedLossHasTheEpochThatWritesNeed`.
