# A young generation that grows with the load

**Problem.** With default settings, `gemline` collapsed at its full rate: seconds of latency and up to a million errors. Two [earlier choices](jvm-options.md) were suspects: a fixed young generation of 64 MiB, for a small idle server, and `PerMethodTrapLimit=0`, for [failovers](failover-timeline.md).

## Each option alone

Half of `gemline` (75,000 appends/s on three servers of two cores) for 25 s, on a quiet 32-vCPU VM that ran two such clusters at once. One run each, so only large differences count. "Traps" means the JVM's default limits, and "touched" a fixed, pre-touched heap of 4 GiB.

| Options | Save p50, ms | Save p99 | Read p99 | Errors |
|---|--:|--:|--:|--:|
| The former defaults | 2,327 | 3,146 | 10,420 | 964,984 |
| Traps | 36 | 381 | 3,211 | 0 |
| Touched | 37 | 422 | 2,605 | 188,134 |
| Touched, 1 GiB young | 24 | 132 | 1,065 | 0 |
| Touched, 1 GiB young, traps | 17 | 63 | 76 | 0 |
| The same, not touched | 19 | 175 | 125 | 0 |
| The same, touched, 256 MiB young | 22 | 155 | 141 | 0 |
| Touched, 1 GiB young, traps, compiler at nice 0 | 20 | 127 | 152 | 0 |
| The same at nice 10, with compact object headers | 18 | 76 | 96 | 0 |
| Touched, traps, Parallel GC | 18 | 75 | 94 | 0 |
| Touched, traps, generational Shenandoah | 23 | 169 | 1,073 | 0 |
| Touched, traps, ZGC | 22 | 651 | 2,073 | 124,884 |

The host delayed the first two runs most. A collection takes about 4 to 8 ms at either size, so the large young generation cuts the pauses from 600 ms to 60 ms in 25 s. It also promotes less: the heap held 550 MiB after a collection instead of 950.

## Decision

A pre-touched heap would cost every idle server 4 GiB, and seconds at each start. Instead the young generation is 40% of a heap that starts at 128 MiB and grows while collections take over 1% of the time. `HeapPrefaulter` already follows its growth. At 3,000 appends/s on six servers, the heaps stayed at 132 MiB. At the full rate, a first version with lower free ratios reached 1.1 to 2.4 GiB within 30 s, with pauses of up to 107 ms while it grew.

[Earlier figures](earlier-figures.md#against-020) has the result against 0.2.0, which includes the other changes of 0.3.0.

**The traps are a trade-off.** With a crash under `append-only` at 100,000/s, in alternating runs of the same build:

| | Default limits | `PerMethodTrapLimit=0` |
|---|---|---|
| Longest save, ms | 133, 128, 123 | 120, 72, 99 |
| The same while the server returns | 151, 80, 129 | 185, 120, 101 |
| Save p99 before the crash | 12.7, 10.8, 10.0 | 12.0, 23.4, 20.5 |

The default limits cost a crash about 30 ms. They were chosen because a backlog drains only with spare capacity. The gain of [initializing all classes](measured-failover.md) was measured with the limit of 0, and not again. Running the failover's branches before the hot path is compiled should give both.

## What remains

- **No option survives a fault at the full rate.** With a growing or a touched heap, with or without traps, a pause or crash gave longest saves of 2.1 to 8.0 s, and 856 to 57,885 failed saves (six runs, one of each). The server was removed in 75 to 497 ms. The five others then lack the capacity, and the return is worse than the fault. The next gain must come from the cost of a request.
- The p50 of 24 to 29 ms is five iterations of a saturated loop, which no heap size changes.
- The resident size after a load, and the start of a growing heap under load, were not measured.

[Collection pauses](collection-pauses.md) has the design that replaced this one.
