# The change feed lagged behind four scans at a time

- **Found by:** A benchmark, in which the lag exceeded 10 s on an [overloaded cluster](change-feed.md#measurements). A developer (a model) then showed one mechanism in the simulator.
- **Symptom:** With 64 changes in each of 240 shards and requests of 100 ms, the lag was 6.2 s. With 16 it was below 1 s.
- **Cause:** A probe returns about 40 changes. A range with more needed a scan, of which a consumer runs four at a time, although its primary had the changes in memory. Once all ranges are that far behind, a round takes 60 round trips, in which they fall behind again.
- **Fix:** Such a range gets a probe for 256 changes first, 128 of them at a time. A result that does not fit the page is asked for again with the next.
- **Rejected:** More scans at once. Each reserves a part of the page, smaller parts enlarge the cursor, and a server runs one scan at a time for all of its listings.
- **Cost:** A range that needs the disk takes one more round trip.
- **Not shown:** That this was the only cause in that benchmark, which was not repeated. Beyond 256 changed logs or 1,024 changes in a shard, the scans still limit the feed.
- **Test:** `FeedLagScenarioTest`.
