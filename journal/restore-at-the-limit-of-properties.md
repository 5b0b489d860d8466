# One trimmed log with full properties made every restore fail

- **Found by:** An independent tester of limits (a model).
- **Symptom:** A log had 4.5 MiB of properties and was then trimmed. Its backup verified, but each restore stopped at that log, and restored no later one.
- **Cause:** A trim records [the log's start](log-start.md) in 25 bytes, whatever the limit. A restore writes that property by an ordinary append, which the limit refused.
- **Fix:** The limit does not count that property, unless a client has given it a longer value than a trim does. Nor does it count the writer epoch: the same tester found that such a log could not be fenced.
- **Rejected:** Refusing the trim, which frees space. Omitting the property from the restore: the log would no longer be known as trimmed.
- **Cost:** None.
- **What remains:** A log at the limit still refuses a retention, until one of its properties is removed.
- **Test:** `BackupCommandTest.restoresALogThatWasTrimmedAtItsLimitOfProperties` and `WriterFenceScenarioTest.logAtItsLimitOfPropertiesCanBeFenced`.
