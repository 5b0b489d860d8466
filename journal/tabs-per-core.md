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

## What remains

1. The compilers' work in the first minutes.
2. Shedding opens before edits. Only the further handshakes of a late attempt are spaced out.
3. The wake-ups of the server loop and the write-ahead log, which are about three per stored copy.

Not measured: 18,000 tabs, which need two generators; Hocuspocus beyond 6,000; TLS.
