# A repair gave up on a log with a gap

- **Found by:** a reading of [the journal](overlapping-corrupt-blocks.md) by a model.
- **Symptom:** With overlapping corrupt blocks on all replicas, a shard needed a salvage although every change was intact, if a log in them had lost entries earlier.
- **Cause:** The marker of lost entries continues a log at any number, so it could hide a missing append. `RedundancyCheck` refused every such log.
- **Fix:** The marker has its range. The check treats a range that does not continue the log like any other gap.
- **Cost:** The check still fails while the property runs are being rebuilt, and is repeated after its backoff.
- **Test:** `RedundancyCheckTest`, whose chunk now has such a log, with each of its changes missing in turn.
