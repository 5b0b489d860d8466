# Trims filled the log index

- **Found by:** an independent tester of limits (a model).
- **Symptom:** Trims of 100,000 recreated logs filled the index to 159%. New logs got 507, and a replaced disk never regained 25 shards.
- **Cause:** A recreated log's creation point went into a hash map at its first trim, at 88 bytes. No limit may refuse a trim, so nothing bounded that.
- **Fix:** The value is a column of the table, allocated when a shard first needs it. With it a slot takes at most 62 bytes, within the 64 that every log is charged.
- **Rejected:** Charging the 88 bytes at the recreation. It would have more than halved the capacity for recreated logs, and overfilled existing servers.
- **Cost:** A shard that also has entry numbers above 2^31 takes up to 73 bytes a log.
- **Tests:** `LogIndexTest`. One test had asserted the extra charge, and now asserts its absence.

## What remains

An independent tester of the fix (a model) showed a second way, which the [stored start](log-start.md) added. That mark is part of a log's shared summary, so a trim can create a summary. With 200 content types, trims took a full index to 139%, and 11 of 120 shards did not regain a replaced disk. Logs that all have one summary are not affected. The mark belongs in the slot; that was not attempted. `LogIndexTest.trimOfALogThatSharesItsSummaryIsNotCharged` is expected to fail.
