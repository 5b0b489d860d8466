# Splitting shards online

## Problem

The shard count was fixed at bootstrap, and a name's shard was a multiplication by it. Placement balances well with about 40 shards per server. A cluster that began with three servers and 120 shards could thus not use 400, and one that began with 16,000 shards paid for them from the first day: on three servers they raised the save p99 to 68 to 117 ms. Growth needed a backup and a restore.

## The map

| Option | Result |
|---|---|
| Linear hashing: one counter says how many shards are split | The smallest view, but a hot shard cannot be split out of turn. |
| Ids that encode the range | No table, but sparse ids. Servers, clients and controllers index arrays by shard. |
| **The list of parents, in the order of their splits** | Ids stay dense, a delta is a suffix of the list, and two maps are compared by their common prefix. A lookup is one multiplication and one array read. |

Ranges are halved on the upper 32 bits of the name hash, which a log shares with its snapshots. The unconfirmed entries of a salvage have a name that is searched for to fall into the log's shard. It is now searched for in the narrowest range that a shard can have.

## The protocol

The first design had a `Split` record in the parent's stream, and two phases: every member builds two indexes, and then the record commits and the controllers publish the child. Each state between the record and the decision needed its own rule for takeovers, recoveries, salvages and witnesses.

A split is instead **one decision of the controllers, and no record**. It raises the epoch of both halves, and so is a handoff to the same server. The protocol already ends all streams at a new epoch, keeps the uncommitted records that a new primary has, and processes a message only under a view as new as its sender's. Both halves inherit the same history, including its uncommitted end, and each may commit or truncate that independently: a record changes only one log and its snapshots, so it matters to one half.

Rewriting the uncommitted records for each half was rejected. It would give one position two contents, on a disk that has split and one that has not. A replica filters when it applies a record instead.

The controllers split only at full strength. A witness segment or a former holder would otherwise belong to two shards. Everything may fail immediately after the decision, however, so a server derives a missing child from its ancestor whenever its view is ahead of its disk.

Spin finds a violation without each of five rules: the new epoch, copying the uncommitted records, copying the receipts, the filter, and refusing a write that was routed by another range. The last is needed although both halves have the same primary. A write names its predecessor in the shard, and after the split that may belong to the other half. A version in every request would cost bytes on the hot path, so the client states it once per connection and shard, in `RequireHistory`.

The model has two servers. With two writes and one takeover it has 2.2 million states, and with three writes 23.8 million. With two takeovers the search ran out of memory, so only the simulation covers those.

## Storage

An index slot holds a keyed fingerprint and no name, so it does not tell which half a log belongs to.

| Option | Result |
|---|---|
| Build two indexes from the runs | Reads the whole shard on each member before each split. |
| Put routing bits into the fingerprint | Needs a migration of every index, and shortens the part that users cannot influence. |
| **Share the index, the memtable and the runs among the descendants of one replica** | A split takes the same time for any number of logs. Runs are sorted by hash, so a half is a contiguous part of each. |

The cost comes when a half moves away. The merges that drop its range see its names, and remove them from the index. Until then they occupy slots. A corrupt chunk may hold both halves, so it is retired only when each has repaired its range.

A backup has one data file for each initial shard, so its format and its increments are unchanged.

## Controllers that lose a decision

Controllers that reboot together may have lost a split that servers have applied. The leader already asks the servers for their views then. It now repeats the splits that a view shows, in order, before it adopts any configuration. A server whose disk has splits that contradict the controllers' halts and keeps its files.

## When to split

All shards are halved together, so ranges stay equal and placement can go on balancing by count.

The first planner split as fast as it could, with a cap of 360 replicas for a server. Splits are far faster than moves. In a planner test that added 397 servers to three at once, the shards multiplied on the old servers, the few moves per round did not keep up, and servers were left with 54 to 156 replicas. The planner now lets the moves finish before each doubling, when the same data takes the fewest of them:

| From 3 to 400 servers at once, in the planner alone | |
|---|---|
| Shards | 120 to 15,360 |
| Planning rounds | 107 to 142 |
| Data moved, relative to the minimum | 1.28 to 1.31 |
| Replicas of a server | 110 to 120, with a mean of 115.2 |
| Primaries of a server | 36 to 42 |
| Peers of a server | At most 15 |

## Clients of 0.2.0

Such a client computes a shard from the count, and sizes its routes once. Serving it would need a proxy for its pipelines and receipts in each server. Refusing it as a side effect of adding a server would be an outage that nobody had asked for. The first split therefore waits while one is in use, and the status says so.

## What the simulation found

- **A change feed missed the upper half.** The client repeated its idle watch for the whole former range. The primary of the lower half narrowed it and kept it, and only a result tells a feed of a split. The first scenario tests had no idle feed, and one of 250 seeds with splits showed it. A narrowed watch is now answered at once.
- **A full disk stayed full for its peers.** The report that it had room again was sent once, and a peer without it believed the earlier one for 3 s. One seed of 600 ended its faults within that time. The report is now repeated.

## Measurements

All are single runs on 12 cores of a machine that other work kept overloaded, so the baselines are poor too.

| `bench failure growth --rate 1500 --set cluster.maxServers=24 --duration 2` | |
|---|---|
| Servers; shards | 3 to 24, with a crash or a pause in each doubling; 120 to 960 |
| Time | 109 s |
| Replicas of the fullest server, relative to the mean | 1.04 |
| Failed saves, unknown outcomes, violations | 0 |
| Removals of a healthy member from a shard | 144 |
| Longest save before, during and after | 17, 674 and 21 ms |

`bench failure split gemline` splits each shard once, at 25,000 appends/s with 300,000 logs:

| Servers | Save p99 before; during | Longest save before; during |
|---|---|---|
| 3 | 21; 75 ms | 37; 176 ms |
| 3, with the two changes below | 11; 51 ms | 28; 146 ms |
| 4, with them | 98; 54 ms | 159; 143 ms |

**That misses the aim of 30 ms.** In the simulation, where code takes no time, no save waits 10 ms. On three servers, the saves above 100 ms came in the first two seconds, and later splits caused at most 61 ms. `-Xlog:deoptimization` shows 117 to 194 deoptimizations in each process, most at the first split, and most in the branches that any first change of an epoch takes. Two were peculiar to splits and on the path of every request: a test for an unsplit map, and the inheritance of a client's history mark. Removing them gave the second row, whose gain is within the noise. The filter by range still deoptimizes the application of records once.

## From 3 to 402 servers

One run, on 67 virtual machines of 4 cores with six servers each, under `fleet` at 5,000 appends/s with 100,000 logs, and 1,000 tabs. The cluster began with 3 servers and 120 shards, and grew to 18, 72 and 402 servers at intervals of 35 and 45 s. No fault was injected. The results of one of the four generators were lost. The other three had no error and no wrong answer, and read back 70,212 logs.

| Servers | Save p50; p99; longest, ms | Shards |
|---|---|---|
| 3 | 8.4; 17; 77 | 120 |
| 18, on the same three machines | 76; 565; 885 | 120 |
| 72 | 63; 510; 1,393 | 120 |
| 402, for 40 s | 18; 154; 709 | 120 |
| 402, for the next 140 s | 10.5; 69; 594 | 12,548 of 15,360 at the end |

No shard split until the moves had ended, 30 to 50 s after the last servers joined, and each later round waited for moves again. The run ended before the last split, so the final balance is unknown. Splits on these machines miss the 30 ms of the target: the median second's longest save was about 110 ms.
