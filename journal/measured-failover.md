# A failover, measured step by step

## Problem

[The reversible swap](reversible-swap.md) had a budget: verdict 20 ms, decision 5, installation 3, first commit 4, backlog 10. It rested on one [timeline](failover-timeline.md) from a temporary probe, of a detector that no longer exists. Nobody had counted how often a threshold of 20 ms would be wrong.

## Method

| Option | Verdict |
|---|---|
| Counters and timestamps in the servers | Every step needs a hook in the code that it measures, and no operator needs them |
| Logging at DEBUG | The first log statement of a failover costs more than most steps |
| **A wrapper around the network of the benchmark's servers** | Chosen: `bench failure --timeline`. Each step begins or ends with a message, so the product is unchanged. |

The first version matched an acknowledgment to the connection on which its stream had started, and lost the step whenever two servers had two links.

The runs are `gemline` with 300,000 logs and 16 s of warm-up, on 6 servers of 2 cores of an idle VM with 32 AMD EPYC vCPUs. A sync took 0.15 to 0.21 ms. Each fault is the first after a start. The code is 7b2d4a86, whose failover still had a barrier and a second decision.

## The timeline

Milliseconds from the fault until the **last** shard that lost its primary had completed each step, one figure per run:

| Step | Pause, 75,000/s | Crash, 75,000/s | Pause, 150,000/s | Crash, 150,000/s | Roofline of the step |
|---|---|---|---|---|---|
| Verdict | 417, 360, 375 | 35, 36, 28 | 420 | 39 | The threshold |
| Proposed, after a barrier in a crash | 417, 360, 375 | 63, 70, 73 | 414 | 87 | 0.1 |
| Configuration received | 448, 392, 397 | 87, 95, 85 | 435 | 110 | 0.7: two round trips and two syncs |
| Installed | 459, 405, 404 | 91, 97, 86 | 444 | 111 | 0.5 |
| Second decision | 497, 424, 439 | | 485 | | None needed |
| Backlog acknowledged by all copies | 519, 462, 451 | 120, 128, 111 | 548 | 160 | 0.5, plus 2 µs a record |
| First write received | 589, 495, 496 | 162, 148, 147 | 600 | 185 | 0.2 after the installation |
| First write answered | 616, 537, 536 | 176, 186, 161 | 687 | 239 | 0.5 |
| **Longest save** | **1,542\*, 1,320, 767** | **1,144, 961, 679** | **3,612** | **2,822** | |
| Longest delivery | 1,606\*, 1,417, 1,073 | 1,286, 1,049, 2,130 | 7,799 | 9,175 | |
| Longest save before the fault | 1,887\*, 31, 27 | 52, 32, 23 | 324 | 143 | |

\* The host delayed this run's CPUs. At 150,000/s, five servers did not keep up, and 3,198 and 19,248 saves failed. The rooflines are estimates from the measured sync and round trip.

## How often a threshold would fire

Times in 30 s without a fault that two servers at once found a third overdue, one run each:

| Machine | Save p99, ms | Signal | 10 ms | 20 ms | 30 ms | 50 ms | 100 ms |
|---|--:|---|--:|--:|--:|--:|--:|
| Quiet, 2,250 appends/s | 4 | Silence | 6 | 0 | 0 | 0 | 0 |
| | | Acknowledgment | 5 | 0 | 0 | 0 | 0 |
| Loaded, 75,000/s | 14 | Silence | 6 | 0 | 0 | 0 | 0 |
| | | Acknowledgment | 79 | 2 | 0 | 0 | 0 |
| At its peak, 150,000/s | 69 | Silence | 25 | 0 | 0 | 0 | 0 |
| | | Acknowledgment | 1,035 | 10 | 1 | 0 | 0 |
| Saturated: everything on 8 cores, 30,000/s | 108 | Silence | 991 | 103 | 14 | 1 | 0 |
| | | Acknowledgment | 2,354 | 770 | 266 | 25 | 0 |
| Shared with other work (load average 40 to 50 on 32 cores), `fleet` | 25 | Silence | 31 | 4 | 1 | 0 | 0 |
| | | Acknowledgment | 83 | 14 | 3 | 0 | 0 |
| The five survivors, summed over the eight failovers above, 3 s each | | Silence | 118 | 7 | 2 | 0 | 0 |
| | | Acknowledgment | 956 | 88 | 10 | 1 | 0 |

- **Silence is the better signal.** At 20 ms it never fired on pinned servers, even at their peak. The proposal preferred the delay of acknowledgments, which fires 2 to 40 times as often under load, because a busy server answers late but keeps sending. That delay belongs to the slower verdict on a slow server.
- **10 ms is out of reach:** a quiet server's own loop stalled for 15 ms.
- **A failover is the noisiest moment of a pinned cluster.** Three of eight would have caused a further suspension at 20 ms. The threshold must rise for some seconds after each one.
- **No fixed threshold fits** both the pinned and the saturated machine.
