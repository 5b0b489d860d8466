# N15: `subscribeWhile` continued into a recreated log

**Found by** an independent tester of the Java client (a model). A log was deleted and recreated while its subscriber changed to a new primary, and the subscriber received the new log's entries.

**Cause.** A resumed subscription was tested only against the log's current state, which does not show a delete.

**Rejected attempt.** Ending every resumed subscription whose log has lost its last entry would report a false conflict after a trim to the end, and miss the delete of an empty log.

**Fix.** The client resumes with the shard's sequence and the log's last entry number from its latest delivery. A subscription that a delete would end starts with an empty delivery, so that it always has these. If the log has changed since and no longer has that entry, `MissedDeleteSearch` reads its stored changes, in which a delete differs from a trim.

**Cost.** Two fields in `Subscribe` of protocol version 2, one message for each such subscription, and a read of the storage in the case above. Servers and clients of version 1 behave as before.

**Still open.** A property that is changed and restored during the interruption goes unnoticed. A search for that would read the changes of every active log at each failover.

**Tests.** `SubscriptionConditionScenarioTest`.
