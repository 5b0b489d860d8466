# HC6: below `min-replicas`, logs that could expire were unreadable

- **Found by:** an independent tester of histories (a model).
- **Symptom:** With `min-replicas=3` and one of three servers down, 6 of 30 logs with a TTL of a year could not be read, and listings failed.
- **Cause:** A new primary that cannot commit has no expiry timers, and refused every log with an expiry.
- **Fix:** It refuses only a log whose `expires-at-millis` has passed. No TTL runs until it can commit.
- **Limit:** Reads of such a log, and pages of a listing that hold it, fail until its deletion can commit.
- **Test:** `MinReplicasScenarioTest.newSolePrimaryServesLogsUntilTheirExpiry`.
