# A salvage removed entries from a log that still claimed its start

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A recreated log with a snapshot lost entries to an unconfirmed trim. Its backup was restored with `Gemlog-Log-Start: start`.
- **Cause:** The salvage stored a bare trim, without the [mark](log-start.md) that a primary stores before one.
- **Fix:** It stores that mark first, also for an unconfirmed delete.
- **The same mistake elsewhere:** A confirmed short trim survived a gap that contained the mark. The merge now restores the mark in that gap (`ForkSalvageScenarioTest.shortTrimProvesALostMark`).
- **Test:** `ReplacedRecordSalvageScenarioTest.logThatLosesEntriesToAnUnconfirmedRemovalCountsAsTrimmed`, which failed before.
