# Trims filled the log index

- **Found by:** an independent tester of limits (a model).
- **Symptom:** Trims of 100,000 recreated logs filled the index to 159%. New logs got 507, and a replaced disk never regained 25 shards.
- **Cause:** A recreated log's creation point went into a hash map at its first trim, at 88 bytes. No limit may refuse a trim, so nothing bounded that.
- **Fix:** The value is a column of the table, allocated when a shard first needs it. With it a slot takes at most 62 bytes, within the 64 that every log is charged.
- **Rejected:** Charging the 88 bytes at the recreation. It would have more than halved the capacity for recreated logs, and overfilled existing servers.
- **Cost:** A shard that also has entry numbers above 2^31 takes up to 73 bytes a log.
- **Tests:** `LogIndexTest`. One test had asserted the extra charge, and now asserts its absence.

## The mark of a trim

An independent tester of the fix (a model) showed a second way, which the [stored start](log-start.md) added. That mark is part of a log's shared summary, so a trim can create a summary. With 200 content types, trims took a full index to 139%, and 11 of 120 shards did not regain a replaced disk. Logs that all have one summary were not affected.

The start is now a column of one byte for each slot, allocated when a shard first needs it, and the shared summary lacks it. A read of a marked log merges the two, and the index keeps the latest result, so that the write that follows compares by identity. An unmarked log pays one test. Marked logs of one shard with different summaries pay one merge for each request; that was not timed. The files are unchanged.

| Rejected | Reason |
|---|---|
| Two bits of the slot's sequence | Built first. The seals of release 0.1.0 have sequences above 2^62, so logs of such shards stayed sealed, which `ArchivedSealScenarioTest` caught. |
| Charging each summary twice in advance | It would have overfilled existing servers |
| An uncharged second instance for each summary | The heap would still have grown without a bound |

**Test:** `LogIndexTest.trimOfALogThatSharesItsSummaryIsNotCharged`, which was an expected failure.

## A log's first other property

An independent tester of limits (a model) found a third way. A summary says whether its log has further properties, so a producer's first append moved a log to a second summary. With 200 content types, that took a full index to 133%, another tenant's first log got 507, and 7 of 120 shards did not regain a replaced disk.

Both forms now share their values and one charge. The second object takes 24 uncharged bytes for each summary, whatever clients do. A bit in the column of the starts would have cost an allocation on each request to a log with a producer.

By reading, the removal of a key could create a summary too, and was never refused. It now has the limit of an update that sets one, unless it ends the log's timer or leaves no summary. The keys of forks stay removable, since deletes need that. So do an expiry and a retention, which would delete data: the first version refused one beside another. Removing one of two can thus still add a summary, of about half of what such a log is charged.

**Tests:** `LogIndexTest.firstOtherPropertyOfALogThatSharesItsSummaryIsNotCharged` and `SharedLogIndexScenarioTest.removalThatLeavesANewSummaryIsLimitedToo`.
