# A tenant's usage changed with a new measurement

- **Found by:** A developer (a model), from the code.
- **Symptom:** After a failover, `bytes` rose without a write. With eight random operations on each of 200 logs, 51 differed, by up to about 100 bytes.
- **Cause:** A measurement counted the properties of the record that precedes a log's creation: the writer epoch or the links of a deleted name, or the mark of skipped numbers. The running sums count nothing for an absent name.
- **Fix:** Neither does the measurement. Then none of 1,000 logs differed.
- **Rejected:** Adding those properties to the running sums. A merge may drop them from the record, so a later measurement would differ again.
- **Cost:** None.
- **Test:** `UsageMeasurementScenarioTest`, which compares after a failover and after an erasure.
