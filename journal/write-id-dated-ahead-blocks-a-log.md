# A write id that was dated far ahead blocked a client's writes to a log

- **Found by:** an independent tester of the [write ids](write-ids.md) (a model), before their release.
- **Symptom:** One server's clock was an hour ahead, and one request through it was unanswered. That client's later writes to the log all failed with `stale-write-id`.
- **Cause:** The greeting had the server's own clock. A later call may not be dated before an unanswered attempt, and the primary refused that date for good.
- **Fix:** The greeting has the cluster's clock. A resolution may be dated far ahead, within the limit of 1,024 such sessions in a shard that Java clients have.
- **Rejected:** The client could forget the date. The unanswered attempt would then be accepted once its time had come, and its session had expired.
- **Test:** `WriteIdScenarioTest.resolvesAttemptThatIsDatedFarAhead`.
