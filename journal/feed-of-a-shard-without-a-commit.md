# A change feed hung after it had started at a shard without a commit

- **Found by:** simulator seed 77500043.
- **Symptom:** A subscription delivered nothing more, without an error.
- **Cause:** A new shard fell below `min-replicas` before its first commit, and served reads. It started the feed at the empty mark, which also means "not started". The client counted that range as started once for each probe, and then waited for a count that had passed zero.
- **Fix:** Such a primary refuses the query as unavailable, which also covers earlier clients.
- **Test:** `UncommittedShardFeedScenarioTest`, which failed before.
