# Fan-out or chain replication

## Problem

Every member must store a record before it is acknowledged. The primary can send it to both backups at once, or pass it down a chain.

## Options

With one-way delay d and sync time f, client hops left out. These are calculations, not measurements.

| | Fan-out | Chain, forwarding before the sync |
|---|---|---|
| Commit latency | 2d + slowest f | 3d + slowest f if the tail answers the primary; 4d + f if acknowledgments walk back |
| Messages per record | 2 records, 2 acknowledgments | 2 records, 2 acknowledgments |
| Primary's egress | 2 copies | 1 copy |
| Egress per server, primaries balanced | 2 copies per own append | The same |
| A backup fails | Remove it, recompute the commit point | Remove it, splice, resend from the predecessor |
| Who sees a slow member | The primary, for each stream | Only its predecessor |

At the production density a server sends 375 appends/s of 256 bytes, so the chain's one advantage, the head's bandwidth, is worth nothing. Every server is the head of a third of its shards, which cancels it at any load except a single hot log.

## Measurement

Commit 3a9caf5 adds a chain in which the first backup forwards each record before it syncs, and both backups acknowledge to the primary. Commit 39296bb removes it.

Six servers on separate noisy VMs, two cores each, with a round trip of 3 to 7 ms between machines. Three generators each reported their own percentiles, and the variants alternated three times, so each figure is the median of nine. `gemline` ran at 15,000 appends/s on 30,000 logs, and `fleet` at its own rate. No run had an error or a violation.

| Save latency, ms | Fan-out p50 | Chain p50 | Fan-out p99 (worst) | Chain p99 (worst) |
|---|---|---|---|---|
| `gemline` | 20.1 | 27.1 | 51 (61) | 65 (81) |
| `fleet` | 10.8 | 12.0 | 24 (29) | 30 (37) |

Server CPU was the same within the noise: 0.6 to 1.0 cores on `gemline` for both. The chain was not measured on one hot log with large entries, where it should win.

A first attempt gave no figures: pre-touching a 10 GiB heap took the generators longer than the time allowed for preparation.

## Decision

Fan-out. `OutboundStream` is one class for backups and learners, and no member's role depends on its index in the configuration.
