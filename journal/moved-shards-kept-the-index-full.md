# Moved shards kept the log index full

- **Found by:** an independent tester of the core (a model).
- **Symptom:** After splits, a new server took a fifth of the replicas and freed no index capacity, so new logs still got 507.
- **Cause:** The logs of a dropped shard that shares runs leave the index when those runs are rewritten, which happened only above 25% of obsolete data.
- **Fix:** While the index is full, each drop that the checkpoint has recorded starts one search with the threshold of a low disk, 1%.
- **Rejected:** That threshold for as long as the index is full. Every trim would then rewrite runs.
- **Test:** `SplitTest.aFullIndexIsFreedOfADroppedShardThatIsASmallPartOfItsRuns`.
- **What remains:** Freeing takes up to two intervals of 30 s. The tester's script waits 70 s, and failed once on a busy machine; the cause is unproven.
