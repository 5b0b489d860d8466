# Servers of one core

## Problem

3,000 real Yjs tabs on four servers of one core had a delivery p99 of 119 ms on 3.9 cores, against 85 on 3.1 for Hocuspocus. That generator was not available. `bench tabs --set tabs.count=3000 --rate 3000`, with 35,000 deliveries a second, shows the same symptom. Unless a section says otherwise, the figures are single runs of that command, with the servers on cores of their own, on a busy machine with a shared disk.

## Where the time went

Cores of all four servers, at `345714a3`:

| Thread | About 20 s after the load began | About 55 s | Kernel's part of the latter | Of which |
|---|--:|--:|--:|---|
| Gateway | 1.40 | 1.08 | 0.66 | Writes to tabs 51%, and 89% of those in the kernel; fan-out 13%; requests 6%; results from the cluster 5% |
| Server loop | 0.97 | 0.84 | 0.42 | `send` 27%, `recv` and polling 19%, the primary's work 14% |
| Write-ahead log | 0.42 | 0.43 | 0.35 | About 3,900 context switches a second on each server |
| C2 | 0.90 | 0.63 | | Runnable nearly all the time |

So the 3.9 cores are those of a JVM that is still warming up, and a third of the rest is wake-ups. Presence took under 3% of the gateway, and parsing requests about 1%, so neither was changed. Bypassing Netty for a write to a tab could save a tenth of that write.

The fixes of 0.4.0 are not the cause. With 1,000 real providers at 1,000 edits a second, after 45 s, `92e86470` and `345714a3` took 0.55 and 0.54 cores in the gateways, 0.58 and 0.56 in the loops, and 2.97 and 3.06 in the clients. Their delivery p99 was 40 and 36 ms.

## The compilers

Each server of one cluster got other options, while 3,000 tabs opened within seconds. The figures are percent of its core: the user time of both loops, and the compilers. The two halves are separate runs.

| Options | 0 to 8 s | 16 to 24 s | 40 to 48 s | 64 to 72 s |
|---|---|---|---|---|
| Both compilers at nice 10, as before | 65; 15 | 49; 22 | 44; 15 | 45; 14 |
| Only C1 | 61; 8 | 49; 6 | 46; 2 | 39; 0 |
| Less inlining (50, 500, nine levels) | 66; 13 | 58; 14 | 24; 15 | 22; 3 |
| Still less (35, 300, four levels) | 66; 13 | 59; 13 | 31; 19 | 30; 1 |

| Options | 0 to 6 s | 12 to 18 s | 30 to 36 s | 48 to 54 s |
|---|---|---|---|---|
| Less inlining, C1 at nice 0, C2 at 10 | 50; 31 | 47; 8 | 41; 10 | 34; 15 |
| The same, C2 at nice 5 | 44; 37 | 33; 21 | 25; 11 | 25; 1 |
| **Less inlining, both at nice 0** | 37; 46 | 26; 18 | 27; 4 | 28; 1 |
| The usual inlining, both at nice 0 | 36; 47 | 30; 34 | 26; 35 | 22; 35 |

The worst second's delivery p99 was 11,600 ms in the first run and 537 in the second.

- **The low priority also applied to C1,** so a saturated core kept running the interpreter. Earlier work had blamed C2 alone.
- **Normal priority had [failed before](tabs-per-core.md#without-warm-compilers)** because C2 needed over 20 s. With less inlining both compilers need about 8.
- **Only C1** leaves the loops nearly twice their user time for good.

Less inlining costs the warm loops [about a seventh of their user time](ahead-of-time-cache.md#inlining), which is about 5% of this load. Servers with more cores keep their options.

At normal priority, C2 then took 30% to 38% of the core when the first flush ran new code, and that second's p99 was 101 ms. `CompilerPriority` therefore lowers it after 5 s of CPU time.

## A failover

A survivor's profile, under 1,000 real providers, showed the core saturated for 200 ms after a suspension: C1 25%, C2 15%, the server loop 25% and the gateway 18%. At that load C2 had used 2.3 s and still had its priority, and C1 [compiled each method after eight calls](early-compilation.md). So C2 is also lowered once it is nearly idle after 1.25 s, and a server of one core has the JVM's default thresholds.

In the next profile C2 had 4%, but C1 still 22%, probably for deoptimized methods. The thresholds thus only lowered its time before the fault, from 3.0 to 2.3 s. **Neither change showed a gain in latency:** the longest save and delivery were 164 and 266 ms, and 117 to 239 and 168 to 276 in the five runs before. A tab's move costs its new gateway about 0.6 ms of mostly interpreted code, and this load is too light for [drills](failover-drills.md), which move no tab anyway.

## Wake-ups

The loops were expected to batch by themselves on a saturated core. They do not: each packet and each sync preempts the running thread, whose median run was 0.08 ms for the server loop and 0.12 ms for the gateway. The variants alternated every 3 s within one run, at 3,000 edits a second:

| Least time between iterations | Gateway; loop; log, cores | Delivery p99 of the median second, ms |
|---|---|--:|
| None, in two variants | 1.29; 0.90; 0.39 | 29, 91 |
| Server loop 1 ms | 1.34; 0.72; 0.29 | 45 |
| Both loops 1 ms | 1.09; 0.66; 0.27 | 31 |
| Server loop 2 ms | 1.25; 0.58; 0.23 | 23 |

The latencies are mostly noise. In the calmest seconds, the p99 rose from 13 to 17 ms. `IterationPacer` therefore applies up to 2 ms to the server loop only while the process uses over 85% of its core, and until that falls below 70%. At 4,500 edits a second, the loop and the log took 1.20 cores with it and 1.49 without. The gateway's Java client already spaces that loop.

## Tried without a result

| Variant | Observation |
|---|---|
| No `ChunkPacer` | No difference beyond the noise in three runs, so it stays for the larger loads that it was built for |
| No pause of a large room's tail | The calmest seconds' delivery p99 was within 3 ms of the save's, instead of 6. The pause protects other rooms from a room of 1,000, so it stays. |
| Compilers under `SCHED_IDLE`; the loops under `SCHED_BATCH` too | The compilers' share fell from 0.40 to 0.24 cores, which prolongs the warm-up |
| The gateway on the server's loop | Not built: a fan-out would delay heartbeats |

## Final figures

[Performance](figures-of-0-4-builds.md#browser-tabs) has the runs with real providers on an idle machine. Against `92e86470`, the servers' CPU time under 3,000 tabs fell from 3.5 to 2.9 cores, but the delivery p99 did not improve: 75 ms against 66 in the median, and 31 for Hocuspocus. The 12 to 25 ms of the calm seconds above, with the lighter generator, thus do not carry over to a whole minute with real tabs.

**A pause under 1,000 tabs became slower in the median,** 224 ms against 119 for the longest save. These were the candidates, which [later runs](idle-viewers-in-a-failover.md) compared:

1. Every tab of the paused server now moves, about 250 where 70 to 125 did. Serving their reads after the failover's saves would remove that from the saves.
2. The default compile thresholds leave a failover in the interpreter. They gained no latency in their one run. On an overloaded machine, the longest save was 210, 313 and 340 ms with them, and 750 and 594 with the low ones, in runs that a wrong suspension disturbed just before the pause. A third ran out of time. That decides nothing, so they stay.
3. C1 now competes at normal priority, and took 22% of the core.
4. The decision came late: the first notice arrived 53 to 118 ms after the pause, on the busy machine.

## What remains

- A write to a tab takes 14 µs, nearly all in the kernel: 0.5 cores here. Only fewer writes would lower that.
- Single seconds have a p99 of 80 to 250 ms. One was the zero-filling of new log segments by all four servers at once, 1.4 GB in 1.2 s on their shared disk. The trimming of the native heap was suspected for its period of 30 s, but takes 1 ms.
- Twelve servers were reported to use 12 cores at 4,500 appends/s, with 0.35 of each in the kernel for the loop. That was not reproduced: unpinned, under `append-only` at that rate, they used 3.5 cores, and each loop 0.055 in the kernel.
