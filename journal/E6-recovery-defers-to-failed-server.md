# E6: a recovery deferred to a server without heartbeats

**Found by** an independent tester of failure detection (a model).

**Symptom.** UDP to the highest replica of a fenced shard was blocked. The shard stayed fenced, although another replica and the segments had every entry.

**Cause.** That server's inventory still arrived over TCP, so the others deferred to it. It took all peers for failed, and fetched no segment.

**Fix.** The highest replica among the servers that have not failed tries too. It must still reach the highest tail of all inventories. Only the highest of all reports an incomplete shard, or salvages.

**Test.** `SilentHolderScenarioTest`.
