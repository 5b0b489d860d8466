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

## Checks with Prometheus

The rules and the metrics had never met Prometheus. Its `promtool` 2.42, and writing a test for each rule, showed:

| Finding | Change |
|---|---|
| `gemlog_sync_latency_microseconds` failed the lint for base units | Exported in seconds |
| With every server down, the critical rules have no series, so only warnings fired | `GemlogClusterDown` |
| `rate(...[1m])` has one sample at the default scrape interval, so `GemlogSingleCopyWrites` could never fire | A window of 3 minutes, and tests at that interval |
| Controllers export nothing, so the loss of one was silent until a second restarted and could not vote | Servers count the controllers that they cannot reach. A paused controller keeps its connection and is not counted; `admin status` shows it |

A real Prometheus then scraped four servers through TLS and a token, started with the unit's command line from the sample files. After SIGKILL of one server and one controller, `GemlogServerDown` and `GemlogControllerDown` fired, `GemlogShardsDegraded` was pending until the repair, and all cleared after the restarts. `systemd-analyze verify` accepts the unit, which has not run under systemd itself.
