# A retry after a lost response applied its write twice

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A browser's `discardSnapshot` deleted the version that another client had stored meanwhile. Its `setRetention` came back after another client had removed it, and trimmed 10 of 12 entries.
- **Cause:** The retry found its revision outdated by its own first attempt, fetched the new one, and wrote again. `putSnapshot`, `fence`, `setQuota` and `deletePrefix` had the same loop, the last two in Java as well. A repeated `deletePrefix` deleted the logs that were created after its deletion had ended.
- **Fix:** [Write ids](write-ids.md), at the primary and at the controllers.
- **Rejected:** See there.
- **Cost:** See there.
- **Test:** The "retried" cases of `client-write-ids.test.ts`, and `RuleChangeRetryScenarioTest`.
