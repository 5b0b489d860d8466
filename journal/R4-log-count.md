# R4: new logs were never refused

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** 4.8 million JSON logs degraded the shards and exhausted the heap.
- **Cause.** The index had no limit, and kept properties in memory.
- **Fix.** ea84067 gives the [index](index-memory.md) a capacity, beyond which new names get `STORAGE_FULL`. A 512 MiB server holds about 150,000 log replicas.
- **Rerun.** On real processes, no server ran out of memory, and no acknowledgment had one copy.
- **Test.** `IndexCapacityScenarioTest`.
