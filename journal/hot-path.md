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

## The second pass

On an idle 32-vCPU VM with large sizes, in alternating runs of 10 s. `gemline` is at 150,000 appends/s, and `append-only` at 400,000.

| Change | Why | Gain |
|---|---|---|
| Read, flush and merge workers as batch threads at nice 5 (d65cb21) | On two cores, the loop waited for a core 9% to 13% of the time | Alone: 6% to 9% (*busy*) |
| Sessions that drop outcomes lazily, and pending logs in two generations (7868ffb) | Each was several cache misses per write | Alone: none visible in a profile. The code is shorter. |
| `ConfirmedQueries`, and deliveries encoded once (f92b47e) | Reads were prefetched in shard order but run in connection order, and only the first 256 at all | Alone: reads fell from 21% to 15% of the loop (*busy*) |
| Those three together | | `gemline`: p50 32, 15, 24 to 13, 12, 13 ms, and p99 154, 100, 124 to 74, 62, 82. `append-only`: p99 35, 19, 18 to 16, 13, 15. |
| A request limit that grows with the connections (708eb99) | **The tail of `gemline`.** After a collection of 6 ms, 64 clients together exceeded 1,024 requests. They then took turns, and each turn left them busy enough to be paused again. | With a fixed 8,192: p99 74, 62, 82 to 29, 31, 77 ms, the last on a contended host. With the limit as built: 42, 33, 38, in another series. |
| G1 regions and slabs of 4 MiB, and a frame buffer that no longer doubles after 1 MiB (00672b3, 8815729) | Each large entry was several humongous objects. They fill no eden, so the heap grew to 2 GiB, shrank and grew again, always through pages that the host had to back. | `huge-entries` at 25/s: p99 2,007 to 60 ms by the regions alone, and a heap of 0.5 GiB (*busy*). At 4/s: p50 35, 13, 12 to 8.2, 7.6, 8.6 ms. A pause under `gemline` fell from 6.2 to 5.0 ms. |
| Block buffers that a read worker reuses (0d604af) | | A third less allocation under `gemline`, in one profile each. The effect on latency was not measured. |
| A second round of tasks after the flushes (cb7889f) | A backup's sync ends while it writes to its clients, and the acknowledgment waited for the next iteration | Half of `gemline` at 40,000/s: p50 24, 18, 26 to 20, 15, 20 ms (*busy*) |

The runs of `huge-entries` at 4/s were meant to be at 25/s. The generator drew its first gap at 2% of the rate, which outlasted a short warm-up. It now thins a stream of the full rate.

**Where the rest goes.** A probe timed every iteration and every sync.

- `append-only`: syncs above 2 ms take about 1% of the time, so the disk is not the tail. Iterations above 4 ms take 1% to 2%. A save needs four such threads, so their stalls add up to the p99.
- `gemline`: an iteration takes 1 to 4 ms, and a save waits for about five. Syncs above 4 ms take up to 38% of the time. The likely cause is that six servers' cold reads share the one disk queue; that was not confirmed.

## Tried and dropped

| Idea | Result |
|---|---|
| Generational Shenandoah | Pauses of 0.4 ms, but no better p99: 74 against 40 ms at 200,000/s (*busy*). Its threads share the two cores. |
| Parallel GC | Perhaps a faster loop (221,000 against 164,000/s, *busy*), but a full collection would trip the failure detector |
| 6 shards instead of 120 | 2.2 against 2.9 µs per record, because the state of each shard stays cached. A real server has 120 replicas, so this would only tune the benchmark. |
| A second thread for client sockets (5b0170f) | `gemline` at 100,000/s: the same p50 (9.5 ms), p99 38 against 20 ms, and 10.4 server cores instead of 7.6. It competes with the log's thread and the readers for the second core. |
| ZGC and generational Shenandoah again, on the idle VM | G1, ZGC, Shenandoah: p99 of 8 to 20, 23 to 35, and 57 to 136 ms for `append-only` at 350,000/s. For `gemline`, 56 to 80, 100 to 143, and 129 to 199. Their barriers cost a saturated loop more than G1's pauses. |
| Avoiding the fence in G1's write barrier | Parallel GC, which has none, needed 2.9 and 2.5 µs of the loop per record against 3.0 and 2.8 (*busy*). That bounds the gain, so nothing was built. |
| Keeping the workers off one core | No gain, unless they [follow the loop](tail-latency.md#the-loops-core): p99 61, 17, 14 against 12, 15, 13 ms for `append-only`, and 62, 97, 29 against 42, 33, 38 for `gemline` |
| Polling for 0.5 ms before the loop blocks, in servers and clients (251f065) | p50 at 1,000/s of 0.67, 0.69, 0.78 against 0.86, 0.86, 1.04 ms. That still misses the target, and takes 1.2 more cores in the servers and 0.7 in the client. |
| Serving peers more often than clients within an iteration | Not built. With the measured cost of each socket, the best split would save about a fifth of `gemline`'s latency. |
| io_uring | [No gain](epoll-or-io-uring.md) |

## Coalescing in the client

Under `gemline` a client sent nearly every request in a packet of its own, although a server's iteration over 64 connections takes 2 ms. A prototype (5b0170f) kept the iterations of the clients' loops 0.7 ms apart. At 140,000 appends/s, in three alternating pairs on a contended host, the clients used 10.7, 9.1 and 9.3 cores instead of 13.3, 10.8 and 11.2, and the save p50 was 565, 20 and 18 ms instead of 2,146, 53 and 26. A fixed interval would triple the latency of an idle cluster, so `Coalescer` takes an eighth of the response time, and starts at responses of 3.6 ms. Starting at 2 ms doubled the p50 of `append-only` at 160,000/s in one run.

## Suspected regressions of the second pass

Several figures looked worse after it, but came from different or contended hosts. 39a1f64 then alternated with e6d9b21 on one idle VM:

| Measure | First impression | Before | After | Verdict |
|---|---|---|---|---|
| `trimming` at 150,000/s, p99 in ms | 15 to 58, over 10 minutes | 4.7, 4.6, 32 | 4.5, 7.3, 5.9 | No regression in runs of 130 s; 6.8 over ten minutes later |
| `mixed-sizes`, p99 in ms | 14 to 24 | 17, 6.6, 7.0 | 5.0, 5.5, 5.3 | Faster |
| `mass-creation`, p99 in ms | 31 to 74, to 67 to 80 | 16, 9.4, 14 | 11, 10, 11 | No regression |
| `gemlog append` of 255 MB, warm servers, in s | 3 to 6 | 2.5, 2.4, 2.5 | 2.7, 3.0, 3.0 | **10% to 28% slower**, cause not found |

The longest reads during a [repair on starved servers](subscriber-lag.md) had risen from 0.6 to 1.7 s to between 1.8 and 3.1 s, and we suspected the read workers' nice 5. That was a wrong guess. On an idle VM they were 209, 218 and 272 ms with it, and 285, 330 and 165 ms without. The p99 of `gemline` was 172, 48 and 50 ms against 175, 45 and 34. On a busy machine, four runs each with nice 5, with `SCHED_BATCH` alone and with neither all spread over 1.6 to 10 s. The priority stays.

The figures of 1852fab on 8-vCPU VMs were again worse than those of ad65a1c on other such VMs: a crash took 209 ms against 151 in the median, and all nine planned changes missed 100 ms against four. So bbb18f8 alternated with 1852fab on eight cores of one machine, with no difference beyond the spread:

| Measure, ms | bbb18f8 | 1852fab |
|---|---|---|
| Crash, longest save | 306, 252, 258 | 275, 308, 228 |
| Drain, longest save | 157, 120, 176 | 113, 89, 199 |
| `append-only`, p99 | 21, 26, 22 | 28, 67, 13 |
| `mass-creation`, p99 | 136, 122, 122 | 103, 87, 121 |
| `gemline` at the full rate on the idle 32-vCPU VM, p99 | 128, 32, 28 | 56, 66, 23 |

## What remains

- The p50 at 1,000/s seemed to rise from 0.73 ms to between 0.81 and 0.90 ms with large sizes and `O_DSYNC`. Later runs gave 0.76, 0.83 and 1.36 ms, and BookKeeper's 0.78 to 0.96 ms, so the host's variation is enough to explain it.
- `gemline` saturates the loop, and the second core is mostly idle. Two event loops per server, each with half of the shards, were not built: each would need its own connections, and socket calls are the top cost already.
- [Failover at peak load](failover-at-peak-load.md) continues with the code that a reconfiguration deoptimizes.
