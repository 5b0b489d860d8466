# E6: a recovery deferred to a server without heartbeats

**Found by** an independent tester of failure detection (a model).

**Symptom.** UDP to the highest replica of a fenced shard was blocked. The shard stayed fenced, although another replica and the segments had every entry.

**Cause.** That server's inventory still arrived over TCP, so the others deferred to it. It took all peers for failed, and fetched no segment.

**Fix.** A server ignores the inventory of a failed peer, unless it is likely at fault itself. That peer then counts as down.

**Test.** `SilentHolderScenarioTest`.
