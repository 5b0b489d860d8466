# Tabs per core

## Problem

Four servers of one core held 4,500 tabs at a delivery p99 of 100 ms, and Hocuspocus at least 6,000. The target is three times Hocuspocus's.

## The roofline

At 12,000 tabs, 3,600 edits a second cause 30,000 deliveries and 17,000 presence frames, so about 50,000 writes to tabs. One takes 11 µs in the kernel, on loopback. That is 0.55 cores, against 2.5 that the servers used without their compilers.

| Thread | Cores | Context switches per second | Of which |
|---|--:|--:|---|
| Gateway | 1.29 | 14,000 | `send` 41%, fan-out 14%, requests 6%, results from the cluster 6% |
| Server loop | 0.80 | 19,500 | `send` 20%, `recv` and polling 16% |
| Write-ahead log | 0.35 | 18,700 | 9,800 writes a second |

Parsing and routing the HTTP-shaped requests is under 3% of the whole, so a protocol of its own was not built.

## What was removed

[Presence](presence.md) left the logs. The provider's `HEAD` beside every append became a header of the append's response. Probes and restarts of live reads [went away](idle-tabs.md). A socket's messages are framed into one buffer per flush. These were measured only together.

## Measurements

One short run per row, of 12 to 20 s, with the servers on cores of their own and a shared disk. None had an error or a wrong answer. *Warm* rows ran the compiler threads on other cores, to show a steady state within a minute, so they are no figures for the target.

| Tabs | Servers | Delivery p50; p99, ms | Gateway; loop; log, cores | Compilers, cores |
|--:|---|---|---|--:|
| 6,000 | 50 s old | 1.9; 16 | 0.74; 0.58; 0.28 | 1.55 |
| 12,000 | 60 s old | 14; 86, with a p99.9 of 2,163 | 1.91; 1.14; 0.30 | 0.45, starved |
| 15,000 | Warm | 3.4; 45 | 1.49; 0.86; 0.35 | 0.93 |
| 15,000, delayed deliveries | Warm | 5.7; 122 | 1.45; 0.83; 0.32 | 0.67 |
| 15,000, delayed, one gateway per room | Warm | 39; 211, with a late generator | 1.38; 0.85; 0.36 | 1.47 |

**The compilers are the limit of a new server.** C2 still took over a third of each core after a minute. On a saturated core it starves, and the slower code keeps the core saturated: 12,000 tabs then cost a quarter more than 15,000 do warm. The leader also suspended healthy servers 7 to 9 times in each of the warm runs, whose ramps saturate the cores.

## Two designs that gained little

- **Delayed deliveries.** While the process lacked CPU time and writes took over 8% of the loop, a delivery waited up to 40 ms for further messages to its socket. The estimate was a third fewer writes, and the gateways saved 3%. The delay was active only part of the time. "Spread reconnections, and prototype delayed deliveries" has it, and the next commit removes it.
- **One gateway per room.** The generator chose each tab's server by its room, which bounds what a hint to the client could gain: about 5% of the gateways' time, and none of the loops'. A hint would not work behind a balancer, and would put a large room on one core.

## Fairness

A fair quantum of a large room's fan-out queued about 200 sockets, whose writes then ran outside the scheduler in one piece. They are now charged to the quantum, like those to Java clients.

## Hocuspocus's limit

On an otherwise idle VM, 30 s after the start, Hocuspocus had a delivery p99 of 72 ms at 8,000 tabs, 121 at 9,500 and 4,358 at 11,000. It thus holds about 8,800, and the target is 26,400.

## Merging chunks under load

At 21,000 warm tabs, writes to tabs take 27% of each core, and the fan-out before them 7%. `ChunkPacer` is a second design of delayed deliveries. It measures the shortage by the lateness of a timer on the loop, which includes the time that other threads take from a shared core. A socket's first chunk after a quiet interval leaves at once, and later ones wait until up to 40 ms after that write.

These are warm runs of 20 s on a shared machine, one each, with three generators. None had an error or a wrong answer.

| Tabs | Design | Delivery p50; p99, ms | Save p99, ms | Gateway; loop; log, cores |
|--:|---|---|--:|---|
| 21,000 | Neither, and no second sockets for viewers | 4.2; 69 | 44 | 1.88; 0.97; 0.37 |
| 24,000 | Neither | 15; 342 | 87 | 2.35; 1.01; 0.32 |
| 24,000 | Merged chunks (chosen) | 21; 256 | 83 | 2.30; 1.02; 0.32 |
| 24,000 | That, and up to 8 ms instead of 1 for long fan-outs in each iteration | 18; 185 | 101 | 2.20; 1.02; 0.32 |

The estimate was again a third fewer writes, and the gateways again saved only a few percent of their time. The writes were not counted. The last row addresses another finding. A saturated gateway gives all rooms that need more than one quantum 1 ms per iteration together, so deliveries lag far behind saves. That run also had 2,128 reconnections against 431, and 4 suspensions against 1. One run could not tell whether the longer iterations caused those, so the change was not kept.

## Without warm compilers

With default settings and `cluster train`, the load rose for 75 s, and was measured from 150 to 210 s. The host delayed this VM by 7% to 16% of its CPU time, and Hocuspocus had a p99 of 232 ms at 8,800 tabs on it.

| Tabs | Delivery p50; p99, ms | Save p50; p99, ms |
|--:|---|---|
| 17,500, without merged chunks | 162; 4,260 | 23; 103 |
| 17,500 | 89; 2,556 | 26; 98 |
| 21,000 | 72; 6,586 | 22; 262 |
| 26,400 | 137; 3,834 | 28; 130 |

Every run kept up with its edits, and none is near the target. C2 still ran at its starved 0.06 cores per server at the end. It needs over 20 s of CPU time per untrained server under this load. At normal priority it got them within a minute, but took a third of each core meanwhile: the p99 of 12,000 tabs from 30 to 60 s was 223 ms, against 244. On a shared machine and without training, 13,200 tabs had a p99 of 93 ms from 96 to 136 s, with 7 suspensions of healthy servers.

## What remains

1. The compilers' work in the first minutes, which separates 21,000 tabs from about 13,000.
2. The share of long fan-outs on a saturated gateway.
3. Netty's part of a write to a tab, which is a fifth of it: a pooled buffer, a promise and the outbound queue.
4. Shedding opens before edits. Only the further handshakes of a late attempt are spaced out.
