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

## Decision

Fan-out. `OutboundStream` is one class for backups and learners, and no member's role depends on its index in the configuration.

The chain has not been built, so the latency difference is not measured.
