# P3: An upgrade hid a drain from the servers

- **Found by:** the independent tester of upgrades (a model).
- **Symptom:** A server that was decommissioned at feature level 1 was the witness of up to 12 shards at level 2.
- **Cause:** Servers read the drain state from the view, which has it only at level 2. The rise of the level did not copy it from the controllers' private records.
- **Fix:** The decision that raises the level publishes every drain state.
- **Cost:** None.
- **Test:** `FeatureLevelTest.risePublishesAnEarlierDrain`.
