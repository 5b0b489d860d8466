# Retention stopped beyond 5,000 logs

- **Found by:** An independent tester of the limits (a model).
- **Symptom:** On servers of 512 MiB with 20,000 idle logs that had a retention, no further log was ever trimmed.
- **Cause:** Only a timer started a check, an idle log kept its timer for good, and the scan only tried to add timers.
- **Fix:** Timers are [a cache of the next deadlines](expiry-scans.md), and a log within its `retain-entries` has none.
- **Cost:** See the decision.
- **Test:** `IdleExpiryScenarioTest`
