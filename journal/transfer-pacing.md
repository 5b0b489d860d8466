# One throttle for transfers

## Problem

A rejoin raised the append p99 from 1.7 to 26 ms and copied 130 MiB/s, against targets of 1.25x and 200 MiB/s. Seven mechanisms paced it: a throttle with two shares, two byte budgets, a slowdown by sync latency, page growth from remembered state, a queue of shards and a join gate.

Unless stated, each run had all nodes and the generator on one 8-vCPU VM with one disk, and copied 3 GiB. The hosts took 0% to 29% of the CPU time, so only large differences count. No figure was confirmed on a quiet machine.

## Roofline

A probe synced 4 KiB every millisecond, beside direct I/O in steps of 256 KiB:

| Other I/O | Sync p99 |
|---|--:|
| None | 1.0 ms |
| Reads at 200 MiB/s | 2.5 ms |
| Reads, a log and a new file at 200 MiB/s each, as in a copy | 2.9 ms |
| The same without a limit: 417 to 551 MiB/s each | 4.3 ms |

On one shared disk, the two targets therefore exclude each other.

## Causes

- A page was charged when it arrived, so eight shards woke together, and could put 2 MiB into one iteration and one batch of the log.
- A repair tolerated 20 ms of added latency.
- In a cluster of three, the returning server is a witness at once. Commits wait for its new JVM, whose collections take 6 to 20 ms while its heap grows. Most of the slowest appends fall into the first 3 s after each start, while the share is low.

## Design

`Throttle` has one share and one queue. It starts at most one step per iteration, charges a page in advance, and refunds what the step did not use.

| Former mechanism | Now |
|---|---|
| Two byte budgets, the repair share, the slowdown by sync latency | One rate for fetching and supplying |
| `TransferQueue` | A copy starts when no other waits, and fewer than eight steps are active |
| `JoinGate` | A second round queues behind every first round |
| Page growth from the previous page's commit point | A page doubles for each eighth of its range that the shard has gained meanwhile, which needs no state |

Two mechanisms remain, the throttle and page growth. Their classes and `Learner` went from 27 constants to 25, and from 855 lines to 763. Growth could not go: one page per round trip is slower than a busy log's writes. Storing a page takes 0.14 ms at the median, or 0.32 ms with small entries. The p99 is 1.9 and 4.6 ms on a busy machine, cold code included, and a grown page can be 16 times as large. So the aim of 1 ms per step holds for typical pages only.

## Results

Each pair ran on one VM, half of them in each order. Before is `8bbe09d`, and after is `cd252a4`, with a full rate of 320 MiB/s. The changes were measured only together.

| | Before | After |
|---|---|---|
| `rejoin`, MiB/s | 113, 122, 122, 113 | 101, 153, 181, 158 |
| p99, ms | 78, 20, 33, 29 | 77, 29, 23, 26 |
| Longest append, ms | 124, 66, 87, 77 | 135, 84, 51, 72 |
| `server-loss`, MiB/s | 272, 270, 327, 306 | 171, 248, 253, 257 |
| p99 during the repair, ms | 86, 31, 26, 44 | 58, 23, 23, 33 |
| Longest append, ms | 158, 81, 39, 123 | 111, 46, 93, 109 |
| `crash hot-log` at 120,000/s, seconds to three members | 14.7, 13.9, 13.5, 14.8 | 19.9, 14.5, 12.7, 16.1 |

The repair had become slower, since each server now shares one rate between both directions. The default is therefore 512 MiB/s:

| | MiB/s | p99, ms | Longest append, ms |
|---|---|---|---|
| `server-loss` | 232, 372, 202, 257 | 28, 18, 38, 27 | 46, 40, 64, 56 |
| `server-loss`, 5 GiB, on 14 cores of a busy machine | 263 (19.5 s) | 56 | 176 |
| `rejoin`, 5 GiB | 82, 183, 189, 144 | 67, 29, 31, 57 | 126, 89, 159, 153 |

The rate of a rejoin includes two starts of the JVM. Once the learner is warm, it reaches 400 to 500 MiB/s.

## What did not help

| Variant | Result |
|---|---|
| A margin of 8 ms instead of 3 | One run each: a p99 of 45 instead of 26 ms in `rejoin`, and 165 instead of 17 ms in `server-loss` |
| No witness on the returning server | A p99 of 52, 11 and 27 ms against 61, 129 and 27 ms. Too noisy to justify acknowledging with two copies. |
| Fetching eight snapshots at once, free of charge | No faster restart of the cluster, and shards joined before the others were copied |

Planned changes did not improve. The longest append before and after was 79 and 99 ms for `drain`, 127 and 122 ms for `rolling-restart`, and 105 and 118 ms for `add-servers`, in one run each. They copy little, and 20 to 27 threads compete for the 8 cores at the worst moments ([planned changes](planned-changes.md)).
