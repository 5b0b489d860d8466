# Metrics and status

## Problem

An operator needs latency, the hottest logs and the time that a catch-up still takes, at no cost that grows with the logs and next to none per write.

## Decisions

- **Counters are a `long[]` on the event loop**, indexed by the `Metric` enum. A scrape runs a task on the loop, so `/health` also fails for a stuck loop. Each HTTP loop has an array of its own.
- **The Prometheus client library runs only in a scrape**, off the loops. It writes the text format and reads the JVM's metrics. Its counters and histograms are not used, because they would add atomic updates to the hot path. Its thread metrics are left out, because reading the states of threads needs a safepoint.
- **A controller answers HTTP on its only port.** As a frame length, `GET ` exceeds the limit, so the first four bytes tell the protocols apart. A second port would need a setting, a firewall rule and a listener with its own TLS, and its default could collide with another node's port after an upgrade.
- **`admin diagnose` samples instead of tracing.** For one second the primary looks every millisecond at what the log's shard is waiting for. Timestamps in each request would give a finer breakdown, but every request would pay for them. It observes writes only; the read latency is known for each server.
- **Commit latency is sampled**: each shard times one write at a time. That needs two clock reads per batch instead of per write, and under-represents busy shards.
- **Hottest logs come from at most 2,048 samples** per 5 s for each of writes, reads and their bytes, with a stride that doubles when the buffer fills. A space-saving sketch would be tighter, but costs a hash lookup on every write.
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
| Controllers exported nothing, so the loss of one was silent until a second restarted and could not vote | Servers count the controllers that they cannot reach. A paused controller keeps its connection and is not counted; `admin status` shows it |

A real Prometheus then scraped four servers through TLS and a token, started with the unit's command line from the sample files. After SIGKILL of one server and one controller, `GemlogServerDown` and `GemlogControllerDown` fired, `GemlogShardsDegraded` was pending until the repair, and all cleared after the restarts. `systemd-analyze verify` accepts the unit, which has not run under systemd itself.

## A server with a used id

The sample configuration has `id = 1`. An independent operator started a second machine with it: the healthy server stopped, and its disk counted as lost.

| Option | Verdict |
|---|---|
| Refuse another disk until the old one is declared lost | It would break the documented replacement of a machine. |
| Let the new server wait until the old one is silent | It would take over at the old server's next restart. |
| The leader refuses another disk at another address while the old server reports, and the new one stops | Chosen. It changes no replicated rule, so old logs replay as before. A supervisor that restarts the duplicate can still let it in while the old server is down. |

The first version made every controller's refusal fatal until the registration. A reviewer showed that one controller with a wrong `cluster-id` then kept all servers from starting: 0 of 3 starts succeeded, against 2 of 3 before. Only the leader's refusal is now fatal in that period.
