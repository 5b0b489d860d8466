# Expired logs stayed in the feed and the quota after a failover

- **Found by:** An independent tester of the features (a model).
- **Symptom:** 50 s after their expiry, the change feed listed logs that then got 404, and they still filled the quota. Each further change of the primary restarted the wait.
- **Cause:** A new primary looked for its inherited logs after 5 to 10 minutes.
- **Fix:** A [paced scan](expiry-scans.md) starts within a second.
- **Cost:** See the decision.
- **Test:** `IdleExpiryScenarioTest`. `LogExpiryTest` had asserted the delay of 5 minutes, and now asserts its absence.
