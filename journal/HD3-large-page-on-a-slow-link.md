# HD3: a learner never caught up if one batch took over 5 s on its link

**Found by** an independent tester of the core (a model).

**Symptom.** A server missed a batch of 8 MB, and returned on a link of 10 Mbit/s. After 60 s and 68 MB it was a member of no shard.

**Cause.** Probes wait behind a page. After `sole-stall-timeout`, both ends closed the link, and the page started again. The page's own timeout, at most 16 s, would have done the same on a slower link.

**Fix.** While a server awaits a reply of a transfer, each tick tests whether bytes, but no whole message, have arrived. If so, the request's timer stops, and the sender is told. Neither end closes the link within 2 s of such progress.

**Rejected,** by reasoning. Counting the progress as an answer to the probe would keep the server a member of its other shards, whose writes wait behind the page. Dividing a record among pages would need a new protocol version.

**Cost.** The report is a `Confirmation` of round 0, which earlier versions ignore, so both ends need the fix. The server still counts as failed until the page has arrived.

**Test.** `SlowLinkCatchUpScenarioTest`.

**What remains.** The records of the server's other shards wait behind the page until it counts as slow, after 3 s, or its link as stalled, after 5 s. Suspecting it at the first report of progress was not tried: an ordinary page on a slow link would then remove a healthy member. `SlowLinkLearnerScenarioTest.largeEntryStallsNoOtherShard` is expected to fail.
