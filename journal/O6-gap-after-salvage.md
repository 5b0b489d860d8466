# O6: A gap in one salvaged log failed the whole export

- **Found by:** the independent tester of the operator's tools (a model).
- **Symptom:** After a salvage that kept entries 1 and 3 of a log, no log of the cluster could be exported. HTTP returned entry 1 and then 423, with no way to find entry 3.
- **Cause:** The backup format had no gaps, so `LogCopier` threw. `ReadCursor` stopped at a gap on purpose, but gave the same error as at the log's end.
- **Fix:** The index marks a gap, and an export saves every surviving entry. A restore writes the entries after each gap to a log of their own, and prints its name. The 423 at a gap names the lost entries and has the offset after them.
- **Rejected:** Skipping the gap over HTTP, or renumbering at a restore: a reader would get a log with a hole and no sign of it. Restoring only one side of the gap discards entries that survived.
- **Cost:** A snapshot with a gap needs the new command. Its restore creates logs that the source did not have.
- **Test:** `SalvagedGapAcceptanceTest`.
