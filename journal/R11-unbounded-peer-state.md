# R11: held messages and sessions had no limit

- **Found by.** A reviewer of the code (a model), at 2684925. It was never shown on real processes.
- **Cause.** `PeerLink.heldMessages` was unbounded, and about 645,000 sessions would overflow a snapshot frame.
- **Fix.** The [memory budget](memory-budget.md) of ea84067. It limits both.
- **Cost.** About 2,600 short-lived clients that write to 40 shards fill the session share of a 512 MiB server. Further ones retry until sessions expire.
- **Test.** `SessionLimitScenarioTest` and `MemoryScenarioTest`.
