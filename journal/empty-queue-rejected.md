# A write to a shard without waiting requests was rejected as overload

**Found by** an independent tester (a model), who saw `BUFFER_FULL` with `queueLength=0` during a recovery.

**Cause.** During an overload each shard may queue its share of a server's limit. With more waiting shards than the limit, that share was rounded down to 0, so stalled shards shut out the healthy ones.

**Fix.** The share is at least one request.

**Test.** `LoadShedderTest.emptyQueuePassesAnyNumberOfOthers`.
