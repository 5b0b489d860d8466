# HD3: a learner never caught up if one batch took over 5 s on its link

**Found by** an independent tester of the core (a model).

**Symptom.** A server missed a batch of 8 MB, and returned on a link of 10 Mbit/s. After 60 s and 68 MB it was a member of no shard.

**Cause.** Probes wait behind a page. After `sole-stall-timeout`, both ends closed the link, and the page started again. The page's own timeout, at most 16 s, would have done the same on a slower link.

**Fix.** While a server awaits a reply of a transfer, each tick tests whether bytes, but no whole message, have arrived. If so, the request's timer stops, and the sender is told. Neither end closes the link within 2 s of such progress.

**Rejected,** by reasoning. Counting the progress as an answer to the probe would keep the server a member of its other shards, whose writes wait behind the page. Dividing a record among pages would need a new protocol version.

**Cost.** The report is a `Confirmation` of round 0, which earlier versions ignore, so both ends need the fix. The server still counts as failed until the page has arrived.

**Test.** `SlowLinkCatchUpScenarioTest`.

## The server's other shards

Their records still waited behind the page, until the server counted as slow after 3 s, or its link as stalled after 5 s.

**Fix.** A page that one change has made over twice its limit is now sent in fragments of that limit, at least 256 KiB, and the receiver asks for each. The source retains up to 16 MiB of such pages, each for 16 s after its last fragment, and sends further ones whole.

**Rejected.** Suspecting the server at the first report of progress would remove a healthy member for an ordinary page on a slow link. Reading the page again for each fragment would keep the source stateless, but read 10 MiB forty times.

**Cost.** A large entry takes one round trip for each fragment, like the same bytes in small entries, and is copied in memory at both ends. Neither was timed.

**Test.** `SlowLinkLearnerScenarioTest.largeEntryStallsNoOtherShard`, which was expected to fail. `LargePageScenarioTest` now adds up the fragments of a page.
