# The hot path: cache misses and collections

**Problem.** `append-only` had a p99 above 10 ms from 65,000/s on, with unexplained spikes, and the event loop needed 2 to 3 µs per record for very few instructions. [JVM options](jvm-options.md) has the first search.

## What the machine charges

Small C programs, on the shared 32-vCPU VM:

| Probe | Result |
|---|---|
| Dependent loads over 4 MiB; 256 MiB; 1 GiB, with huge pages | 200; 250; 390 ns. The L3 cache is of no use, and at times 1 MiB misses too. |
| First touch of a huge page that the host has not backed | 8 ms, and up to 15 |
| Java allocation of 480 bytes in six objects | 60 ns, whatever the allocation prefetch flags |
| 4 KiB direct write and `fdatasync`; one write with `O_DSYNC` | 200; 151 µs |

So a record costs its number of dependent cache misses, allocation is cheap (the first guess was the opposite), and a heap that grows in a pause stalls for tens of milliseconds.

## Changes

Figures marked *busy* come from a machine that other work slowed by up to a factor of two. They are single runs, and show a direction only.

| Change | Why | Gain by itself |
|---|---|---|
| Rows and index updates inside slabs of one G1 region; sessions in rings; one index update per log and flush; `O_DSYNC` | Young collections copied every new slab, and 10,000 session arrays that were reallocated every eight writes | p99 61 to 20 ms at 200,000/s, 75 to 31 at 300,000/s, and 54 to 31 for `gemline` at 75,000/s. No change in p50 at 1,000/s (0.84 and 0.86 ms, before JIT warm-up). |
| `MaxTenuringThreshold=1` | **The spikes of the first 30 s.** Each of the first 15 collections copied the 10 MB of objects from startup again. | Pauses of 11 to 12 ms became 4 to 5 (*busy*) |
| `ApplyQueue` and `Prefetcher` | Short loops over 64 commits, or over the reads of one confirmation, overlap their misses | 2.9 to 2.5 µs of the loop per record (*busy*) |
| [Pacing](background-pacing.md) | **The periodic spikes** | p99 30 to 7.6 ms at 200,000/s |
| `ReadCache` as a ring of bytes | Its objects were most of the time spent copying under `gemline` | Object copy 13 to 2 ms per pause, the pause 22 to 14 ms (*busy*) |
| A time slice of 0.1 ms for the log's thread | It woke on the core of a busy thread and waited out that thread's slice | Time in the run queue 9% to 3%; waits above 3 ms in 8 s: 15 to 2 (*busy*) |
| `write-window` of 8 MiB with a large heap | At 2 MiB an overloaded loop idled a quarter of the time, waiting for one large sync | Peak 270,000 to 340,000/s (*busy*) |
| Compiler threads at nice 10 | A failover deoptimizes the hot path in every process | See [failure detection](failure-detection.md) |

## Tried and dropped

| Idea | Result |
|---|---|
| Generational Shenandoah | Pauses of 0.4 ms, but no better p99: 74 against 40 ms at 200,000/s (*busy*). Its threads share the two cores. |
| Parallel GC | Perhaps a faster loop (221,000 against 164,000/s, *busy*), but a full collection would trip the failure detector |
| 6 shards instead of 120 | 2.2 against 2.9 µs per record, because the state of each shard stays cached. A real server has 120 replicas, so this would only tune the benchmark. |
| A second thread for client sockets (5b0170f) | `gemline` at 100,000/s: the same p50 (9.5 ms), p99 38 against 20 ms, and 10.4 server cores instead of 7.6. It competes with the log's thread and the readers for the second core. |
| io_uring | [No gain](epoll-or-io-uring.md) |

## Coalescing in the client

Under `gemline` a client sent nearly every request in a packet of its own, although a server's iteration over 64 connections takes 2 ms. A prototype (5b0170f) kept the iterations of the clients' loops 0.7 ms apart. At 140,000 appends/s, in three alternating pairs on a contended host, the clients used 10.7, 9.1 and 9.3 cores instead of 13.3, 10.8 and 11.2, and the save p50 was 565, 20 and 18 ms instead of 2,146, 53 and 26. A fixed interval would triple the latency of an idle cluster, so `Coalescer` takes an eighth of the response time, and starts at responses of 3.6 ms. Starting at 2 ms doubled the p50 of `append-only` at 160,000/s in one run.

## What remains

- The p50 at 1,000/s was 0.81 to 0.90 ms in the comparison with large sizes, against 0.73 ms in one earlier run with default sizes. BookKeeper's moved from 0.77 to 0.78 and 0.87. Whether the heap, `O_DSYNC` or the host explains it was not isolated.
- `gemline` saturates the loop, and the second core is mostly idle. Two event loops per server, each with half of the shards, were not built: each would need its own connections, and socket calls are the top cost already.
- A reconfiguration still deoptimizes the hot path. A warm-up of the failover code at startup, or the JDK's AOT profiles, were not tried.
