# G2: a primary that delivered many small edits looked dead

- **Found by:** an earlier review of the release (a model).
- **Cause:** A commit delivered its entries to every subscriber at once, which blocked the heartbeats.
- **Fix:** `LogFeed` delivers in steps that yield to the event loop: see [large fan-out](large-fan-out.md).
- **Measured:** Flushes of 10,000 edits to 800 subscribers with a client each, all on three cores, one run each. 2684925 paused for up to 1.2 s, and acknowledged 21,058 writes with fewer than three copies. Now no pause is logged, and every write has three.
- **Test:** Three tests of `SharedDeliveryScenarioTest` fail if a round is not divided.
