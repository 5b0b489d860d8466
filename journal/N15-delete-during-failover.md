# N15: `subscribeWhile` continued into a recreated log

**Found by** an independent tester of the Java client (a model). A log was deleted and recreated while its subscriber changed to a new primary, and the subscriber received the new log's entries.

**Cause.** A resumed subscription was tested only against the log's current state, which does not show a delete.

**Rejected attempt.** Ending every resumed subscription whose log has lost its last entry would report a false conflict after a trim to the end, and miss the delete of an empty log.

**Fix.** The client resumes with the shard's sequence and the log's last entry number from its latest delivery. A subscription that a delete would end starts with an empty delivery, so that it always has these. If the log has changed since and no longer has that entry, `MissedViolationSearch` reads its stored changes, in which a delete differs from a trim.

**Cost.** Two fields in `Subscribe` of protocol version 2, one message for each such subscription, and a read of the storage in the case above. Servers and clients of version 1 behave as before.

**Second fix.** A property that was changed and restored during the interruption went unnoticed, as did an absent log that was created and deleted. For such conditions the search now tests every stored change since the latest delivery, with the predicate that tests live commits. A log without a later change needs no read.

**Its cost.** Live HTTP reads have such conditions too. With 3,000 subscriptions of one client and 20,000 appends a second, on four cores of an overloaded machine, the longest delivery after a server's crash took 123 ms before and 864 ms after, in one run each. It took 1,081 ms until `ShardView` stopped sorting the memtable's changes beyond the searched log.

**Remaining case.** If the log is also trimmed during the interruption, and a compaction or transfer then omits the changes before the trim, the replica stored the same bytes as after a trim alone. Ending every subscription that has missed a trim would report false conflicts, and keeping the changes would defeat erasure.

**Failed attempt.** Commit `54e0bc8` ended a subscription with a conflict if it had missed a trim and a checkpoint or transfer had followed. A trim that it saw live sent an empty delivery, so that it did not count as missed. That ended the bug on real processes, but reported conflicts for conditions that had always held. A tester of the fix (a model) saw up to 31 of 100 subscriptions end, because a congested connection dropped that delivery (GC1). With the delivery postponed instead, `RandomReaderScenarioTest` still found a conflict at a state that satisfied the condition. That needs only a trim during an interruption, which the bug needs too, so the commit was reverted. A separate error for an unknown outcome would be true, but would end the same healthy subscriptions; it was not built.

**Third fix.** The compaction itself leaves the evidence. Of the obsolete changes of a log, a merge keeps the last delete, and the last property update as an append without entries, keys or values. Both are ordinary changes, so they survive restarts and transfers, and no format changes. A missed delete is a conflict. A missed update whose content is gone ends a subscription that tests properties with `RejectedException` (`INVALID`); a live HTTP read reads the log and continues. A trim alone ends nothing. An update that no entry reports sends an empty delivery, which waits for a congested connection, so that it does not count as missed later.

**Its cost.** Up to two small changes per trimmed or deleted log and run, and a second sample before a run is rewritten, since a run of tombstones must not look like garbage. The error also ends a subscription whose missed update concerned another key.

**Fourth fix.** A learner had no tombstone if its source compacted the log during a round, the tombstone lay beyond the end of that round, and another server supplied the rest. A developer (a model) reproduced that in the simulator and on real processes. A repair can omit a tombstone in the same way. Such a replica always has the later update and the trim or delete that made it obsolete. If it may have copied any missed change, the search therefore counts a missed obsolete update as a tombstone. Sending the tombstone early was rejected, since the learner would then skip the log's retained entries before it.

**Its cost.** After a start, a catch-up or a repair of the primary, a subscription can get `INVALID` before the compaction that would cause it anyway. The documented condition for that error is therefore weaker: a compaction *may have* erased a missed update. In 150 schedules of `RandomReaderScenarioTest`, the same two had that error before and after. That test had refused the documented error, and now accepts it only if the subscription resumed before an update that a later trim or delete made obsolete.

**Still open.** A merge by an earlier version leaves the same changes as a trim alone. Only the failed attempt above can cover that, and its errors would outlast the upgrade. During an upgrade, an HTTP server of an earlier version passes the new error to a long-poll as status 400.

**Related bug.** After `accept-loss`, a subscription tested its expected last entry number against the stored state of a reopened name, not the reported one. The right number conflicted, and 0 passed. Found by reading; see `SealedLogScenarioTest`.

**Tests.** `SubscriptionConditionScenarioTest` and `TombstonesTest`. `MissedViolationSearchTest` has the open case, which is expected to fail.
