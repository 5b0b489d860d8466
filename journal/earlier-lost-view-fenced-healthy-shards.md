# An earlier lost view fenced healthy shards at the next power cut

- **Found by:** an independent tester of load (a model), whose cluster needed `admin reopen` for more shards after each harmless power cut.
- **Cause:** A [lost view](lost-views.md) is recorded for its server, and was kept while any shard still awaited that disk. The next reboot then applied it to all shards of that server, also those that had long continued on its new disk.
- **Fix:** If there is such a shard and none is frozen, a reboot forgets the loss. The waiting shards keep their fence.
- **Cost:** Those then need `admin reopen` even if the lost disk returns.
- **Rejected:** Ignoring the loss for a configuration that names a later incarnation. An adopted configuration can name one that the log has lost.
- **What remains:** While a shard is still frozen from the earlier reboot, the loss is kept for all.
- **Test:** `EarlierLostViewScenarioTest`, which failed before. The tester's schedule was not run again.
