# 15,000 shards lose a server

## Problem

`gemlog bench failure mass-reconfiguration` kills one of three servers with 15,000 shards. The longest save took 1.5 s, and three copies returned after 28 s. Without any fault, the p99 was 48 ms.

The leader needs about 25 µs for a proposal, and a server as long to install it, in code that has hardly run. So 15,000 cannot be decided in 150 ms. But at that load, only about 500 shards get a request in 100 ms. The order matters more than the speed.

## Steps

Each row is one run, and adds to the one above. Rows marked † ran under a profiler, on 12 cores of a busy machine. The others ran on 32 idle cores.

| Change | Baseline p99, ms | Longest save, ms | Longest during the return, ms | Three copies, s |
|---|--:|--:|--:|--:|
| None | 48 | 1,479 | 663 | 27.8 |
| † [Ticks only for replicas with work](idle-servers.md#ticks) | 5.0 | 1,116 | 721 | 14.5 |
| † Primaries with requests propose first, and the others with at most 256 proposals undecided; degraded shards are ticked in turn; the set of peers is counted, not rebuilt; received configurations are decoded once | 4.1 | 867 | 235 | 12.7 |
| Small transfers overlap | 5.4 | 750 | 143 | 6.4 |

- **The window** also ended the elections. Before it, 15,000 proposals of witnesses arrived at once, and deposed one leader after another.
- **Takeovers** remained: a backup sees none of the requests that wait for its primary. The client now names those shards to the successor. Earlier clients do not, so idle backups precede idle primaries. The table does not include this. Its one run, on 12 cores of a busy machine, had a longest save of 515 ms and three copies after 11.8 s. That proves nothing: a save took 780 ms before the fault, and the baseline p99 was 725 ms. No server reported a pause then, and the cause was not found.
- **The copies** were not short of CPU, as we had assumed: the loops were 37% busy. The throttle charged each step a whole page in advance, so 15,000 empty shards were copied one round trip at a time. It now charges the largest recent step, and at least 1/32 of a page.
- **The leader** of a cluster with a spare server decoded every configuration four times a second, and again within each suspension. It now keeps an index by server. That was not measured.

## Rejected

| Option | Reason |
|---|---|
| No witness for an idle shard whose server has returned | It would save a quarter of the decisions, but the first write to such a shard would have two copies |
| Planning less often, since the planner took most of a core | It would slow the repair and the growth of a large cluster |

## What remains

- The restarting process needs 2.5 s before it is ready, so three copies in 3 s are out of reach.
- Only a failed connection makes the client name its shards. After a pause, the takeovers come in their order. A suspension takes 1,024 shards per decision, also in order.
- The first placement is still one decision, for which the [election timeout is longer](election-during-the-first-placement.md).
