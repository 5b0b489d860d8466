# Where the slow saves of `gemline` come from

**Problem.** The p99 of `gemline` was several times its median, and the suspects were guesses: the growing heap, cold reads in the disk queue, and the log thread's wait for a core.

**Method.** A temporary probe logged each iteration above 3 ms with its CPU and run-queue time, each disk operation above 2 ms and a sample of the saves. A script joined them with the safepoints on the monotonic clock. Runs differ more than most changes do, so variants alternated every 1 to 1.5 s within one run. Unless stated, the load is half of `gemline` on three servers of two cores. Other work shared the machine's disk and memory, so absolute latencies only guide.

## Attribution

At 75,000 appends/s, with a p50 of 9.6 ms and a p99 of 34 ms, in one run:

| Event above 6 ms | Overlaps the slowest 1% of saves | Overlaps the median ones |
|---|--:|--:|
| A server's iteration, mostly on the CPU | 60% | 0% |
| A server's iteration, largely waiting for its core | 13% | 1% |
| A client's iteration | 11% | 2% |
| A young collection | 10% | 0% |
| A write of the log | 2% | 0% |

So the disk was not the tail. A loop that needs 70% to 80% of its core without its sockets doubles its iterations when it loses another 10%, and a save waits for four of them. In the worst seconds it waited for its core 30% to 50% of the time: Linux had put workers beside it, which nice 5 still gives a quarter of the core.

## The loop's core

One run of 100 s, with 11 or 12 periods for each variant:

| Variant | p50, ms | p90 | p99 | Seconds in reads above 2 ms |
|---|--:|--:|--:|--:|
| Workers at nice 5, as before | 11.5 | 20.5 | 57 | 4.8 |
| Nice 12 | 11.4 | 20.0 | 49 | 15 |
| `SCHED_IDLE` | 9.4 | 16.5 | 54 | 29 |
| Background workers on the second core | 10.8 | 20.7 | 48 | 9.9 |
| The log's thread too | 10.0 | 24.5 | 190 | 3.1 |
| The loop on the first core, all else on the second | **8.6** | **13.8** | **30** | 3.6 |

Restricting only the workers fails, [as it did before](hot-path.md#tried-and-dropped). The probe suggests why: the loop sometimes stayed on their core, and then got half of it. A lower priority starves the reads. Pinning the loop cannot be a default, because servers that share a machine would choose the same core.

**Decision.** `CoreSeparator` leaves the loop free, and moves the others. While the loop uses over 60% of a core, it looks up that core every 20 ms, and removes it from the affinity of the workers, the compilers and the concurrent collector. That takes about 1% of a core. Otherwise it wakes once a second.

| Alternating within one run | Without | With |
|---|---|---|
| `append-only` at 350,000/s on an idle 32-vCPU VM: p50; p90, ms | 8.5; 33 | 4.4; 15 |
| The same: median of ten periods' p99 | 24 | 14 |
| The same: p99 of all periods, of which the first two still had a backlog from the warm-up | 124 | 361 |
| `gemline` at 75,000/s on a very busy machine: p50; p90 | 19.8; 45 | 10.9; 18 |
| The same with [turns](event-loop-structure.md#turns-of-client-sockets) | 15.1; 25 | 14.2; 29 |

At 62,000/s the loops then waited for a core less than 0.2% of the time. With 75,000/s and no separation it had been 4% to 5%. The cost is that the workers of a busy two-core server have one core at most, and that the log's thread waits for it more.

The threshold matters. Under `tabs` on a saturated machine, with loops at 28% of a core, a forced separation raised the p50 from 10.5 to 23.6 ms: the log's thread then shared one core with the gateway and with other processes. A two-core server whose loop and gateway are both busy was not measured.

## Collections

With the loop undisturbed, at 62,000/s, the best seconds have a p99 of 8 to 10 ms, and most others about 20. Each server collects every 3 s, for 10 to 12 ms, and a save needs three servers. **That alone keeps the p99 above 10 ms.** In one run the collections overlapped 40% of the slowest saves. In another, a stall of the shared disk took nearly all of them.

- **The long pauses of a growing heap are mostly copying,** and not first touches of pages, as we had assumed. Pauses of 40 and 68 ms copied 35 and 59 MB, while an ordinary one of 8 ms copies 12. They come when the load starts, so the likely objects are the 90,000 new subscriptions of each server. A failover would then cause such a pause on the successors too.
- **Class unloading was 6.7 of the 7.7 ms of a marking's pause.** Without it those pauses took 1, 1 and 4 ms instead of 7 and 10, so it is off. Obsolete compiled code now stays until a full collection.
- `MaxTenuringThreshold=0` promoted the same 10 MB per collection, so nearly all survivors are long-lived. The mean pause was 9.8 against 12.1 ms, in one run each. It was not adopted, since small heaps and overloads, which have much in flight, were not measured.
- `GCTimeRatio=999` did not make collections rarer in that run. The heap's size follows `MinHeapFreeRatio`.

What remains is to allocate less than 250 MB/s per server, and to find those 10 MB. An allocation profile at a low rate had no dominant site: the encoded entries of reads and deliveries were 16%, and decoded batches 9%.

## The full rate

On the idle VM, a build with the probes, the turns and the separation, but before the cheaper reads, did **not** carry the full `gemline`. Three runs had a p99 of 1.3 to 5.3 s and errors, with iterations of 6 to 9 ms on the CPU and young pauses of up to 114 ms. In one of them the servers stored views 840 times, so shards were reconfigured without a fault. No unchanged build ran beside it, so the cause is open.
