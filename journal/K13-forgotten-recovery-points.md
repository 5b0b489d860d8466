# K13: a replica that missed several recoveries could keep diverged records

**Found by** the [model](shard-model.md) for one recovery, and by reading for several.

**Cause.** Release 0.1.0 kept one recovery point. [Fenced recovery](fenced-recovery.md) kept 16 and forgot the oldest, which only moved the limit.

**Fix.** The oldest two points are merged into one that excludes all that either did.

**Failed attempt.** With a limit of 16, a reviewer (a model) got a false report of a loss after a crash loop of 17 restarts. The limit is now 256.

**Cost.** Up to 256 points in a shard's configuration. A server that misses more recoveries may be reported, and stays out until `accept-loss`.

**Test.** `RecoveryHistoryTest.commitBeyondARecoveryRevealsALossAfterAnyNumberOfLaterOnes`.
