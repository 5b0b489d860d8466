# U4d: recovery histories could outgrow a frame

**Found by** a review of the fix for [K13](K13-forgotten-recovery-points.md) (a model). It was computed from the encoding, and not run on a cluster.

**Cause.** Each shard kept 256 recovery points and 16 branches, or 3,029 bytes in the test. For 16,000 shards that is 48 MB, and a view or a controller's log travels in one frame of at most 16 MiB. After about 70 restarts without some holder, no node could have fetched the view.

**Fix.** The shards share a limit of 131,072 recoveries, which take under 4 MiB.

**Cost.** With 16,000 shards each keeps 8, and with 65,536 only 2. A server or client that misses more is reported or refused, which is the safe error.

**What remains.** A reviewer (a model) saw that a merged point can exclude a member that commits nothing through that many recoveries. Its shard then needs a salvage. Points with equal tails are now merged first, which covers a member that stores nothing. For the other case, the proposal would have to carry the commit position. That was not built, and its test in `RecoveryHistoryTest` is expected to fail.

**Test.** `RecoveryHistoryTest.historiesOfAllShardsFitAQuarterOfAFrame`.
