# JC4: a log with a TTL expired while `gemlog read` polled it

- **Found by:** an independent tester of the Java client and the CLI (a model).
- **Symptom:** A poll beyond the last entry succeeded every second, and the log was deleted.
- **Cause:** For an empty range the command only fetched the state, which restarts no TTL. [N10](N10-read-without-entries-ttl.md) was fixed only for HTTP.
- **Fix:** It then sends one read without entries, if the log has a TTL.
- **Test:** `LogCommandsTest.readOfAnEmptyRangeRestartsTheTtl`.
