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

## The largest step was not in the budget

A crash is reconfigured after 180 ms, and yet saves take a second. Crashes at 75,000 appends/s with a part of the load removed, one run each, after the second decision and the barrier had been deleted:

| Load | Last shard answers a write, ms | Longest save | Longest delivery |
|---|--:|--:|--:|
| All of `gemline`, with a profiler | 152 | 1,051 | 2,687 |
| All of it, with fixed and touched heaps of 6 GiB | 144 | 446 | 2,179 |
| No conditional appends | 118 | 430 | 770 |
| No reads | 144 | 307 | 541 |
| No subscribers | 142 | 141 | |

A pause without reads and subscribers cost 548 ms, which is also when its last shard answered.

In the profile, the C2 compiler went from idle to 0.7 to 0.8 cores on each survivor for 0.8 s, and the loops were not idle. `-Xlog:deoptimization=debug` gave the reason. `PerMethodTrapLimit=0` compiles the branches that have not run, but a branch that uses an **uninitialized class or an unlinked lambda** still becomes a trap. A repeated request is the first to carry `RequireHistory`, which discarded the compiled `ClientSession.onMessage`, `onRead` and `onWrite`. About 88,000 repeated subscriptions then arrived, ahead of the writes on the same connections, and each also decoded its shard's configuration from the view.

| Change | Gain |
|---|---|
| A server initializes all of its classes at the start; two lambdas moved out of the hot methods; the history check uses the primary's configuration | Together, in three alternating runs without a trace: longest save **1,442, 1,434, 705 ms before, and 578, 279, 510 after**; longest delivery 1,671, 1,507, 1,958 and 1,155, 475, 623; longest save at the return 1,615, 868, 1,745 and 448, 423, 478. A restart took 2.9 to 3.2 s before, and 2.8 to 2.9 after. The three were not timed apart, and a pause was not timed. The table above had only the third. |
| The wait for the preferred successor ends on a timer, not at the next tick | At most 125 ms instead of 225, in the simulator. It matters only if that successor fails too: in every run above, the takeovers of a pause were proposed with the removals. |

Wrong guesses:

- The successor's wait, the order of the view's pushes and a blocked link's fetch were listed as the first steps. On six servers none of them shows in the timeline, so the last two were left alone. They may matter at 400 servers.
- I took the repeated subscriptions for the whole cause. Their intake was 6% of the loops' samples. They, and the reads, turn slow code into a backlog.
- The trace had such a trap itself, in the method that wraps all input, so the longest saves of the first two tables may be too high. The runs without a trace were no better.
- Profiles on the shared machine showed the history check, and little else of use: its baseline already had saves of seconds.

## What remains, in order

**The target of 50 ms is missed by a factor of ten** under `gemline`, and a faster verdict alone would not change that for a crash.

1. **Keep the code compiled.** The remaining traps of a failover are `speculate_null_check` and `speculate_class_check`, as in `WriteQueues.findDelay` and `ClientSession.findShard`, and one in Netty's handler of a reset connection. Try `-XX:-UseTypeSpeculation`, and then real swaps of an empty shard at the start, which would also compile the steps themselves: decision and installation take 25 to 45 ms, against a roofline of 1.2.
2. **Keep repeated subscriptions behind writes.** A client unlinks all of them in one loop task before it sends a write, and then sends them without a window. First writes arrive 10 to 130 ms after the installation. Unlink in steps, and send those of idle logs last.
3. **Suspend on silence.** A server reports a peer that has sent nothing for the threshold after a request. With two reports, the leader applies each survivor's one request, as in [the model](reversible-swap.md). The threshold is twice the longest silence survived in the last minutes, from 20 to 400 ms, and is raised for some seconds after a suspension. By the counts above, that gives 20 to 40 ms on pinned servers and 100 to 200 on a saturated machine. It also removes most of a pause's backlog, whose transfer to the witnesses takes 45 to 100 ms.
4. **Name the standby in the configuration,** so that the leader can check that a suspension costs no copy.
5. **Leave out both hedges** until the rest is measured. After a crash, the backlog is acknowledged 25 to 50 ms after the installation, mostly for opening segments in cold code; the records of 25 ms are a few milliseconds of that. A client's hedge saves half a round trip once step 2 is done. Together they need 7 of the model's 18 rules.
6. **Capacity.** At 150,000 appends/s, five servers of two cores do not sustain the load, whatever the failover does.
