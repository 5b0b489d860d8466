# Metrics and status

## Problem

An operator needs latency, the hottest logs and the time that a catch-up still takes, at no cost that grows with the logs and next to none per write.

## Decisions

- **Counters are a `long[]` on the event loop**, indexed by the `Metric` enum. A scrape runs a task on the loop, so `/health` also fails for a stuck loop. The Prometheus client library would add atomic updates to the hot path, or a callback around the same array; the text format is 20 lines.
- **Commit latency is sampled**: each shard times one write at a time. That needs two clock reads per batch instead of per write, and under-represents busy shards.
- **Hottest logs come from at most 2,048 samples** per 5 s, with a stride that doubles when the buffer fills. A space-saving sketch would be tighter, but costs a hash lookup on every write.
- **Catch-up time** extrapolates from the fraction of shards copied. A transfer runs in hash order, so its cursor gives the fraction within a shard without knowing any size. One huge log makes the estimate wrong.
- **Status asks every server directly.** Carrying these values in the reports to the controllers would make every fleet pay for them every second, whether or not anyone looks.

None of these costs was measured by itself.
