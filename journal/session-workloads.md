# Workloads of editing sessions

## Problem

`gemline` draws each append and read independently. A conflict is never retried, every log has about ten subscribers, and a history is written in one batch. So it cannot show an editor that starves, a large room that delays other logs, or a read that seeks in many runs.

## Options

Only the second was built.

| Option | Assessment |
|---|---|
| A separate program per problem, like `cold-read` | Each repeats the pacing, the checks and the report, and none combines with a fault |
| Sessions as a second open loop inside `LoadGenerator` | The existing traffic supplies the latency of the other logs, and the three workloads are property files |

Three rules keep the figures from hiding waits. Sessions have their own event loops, so a delay of other logs does not come from a shared client thread. A session that leaves first receives its backlog. An open or an edit that fails counts with its time to failure, so 10,027 ms below is the client's timeout.

## Measurements

Commit b605fcb, 32 AMD EPYC vCPUs, 3 servers of 2 pinned cores, a sync of 0.15 to 0.23 ms, loopback. Each row is **one run of 12 to 18 s** after 12 to 16 s of warm-up. That shows the problems, but is too short for a baseline. The other logs achieved 1,974 to 1,997 of 2,000 appends/s, the p99 of the generator's lag was at most 2.2 ms, and no answer was wrong. Times are in milliseconds.

| Workload | Other logs' save p99 | Open p99 | Edit p99 | Longest edit | Edit delivery p99 | Removed members | Errors |
|---|--:|--:|--:|--:|--:|--:|--:|
| No sessions | 4.1 | | | | | | 0 |
| `editing-sessions` | 58 | 95 | 9,830 | 23,462 | 6,717 | 0 | 0 |
| `large-room`: 500 viewers, flash joins of 100, a client per user, a flush every 10 s | 494 | 469 | 5,210 | 5,898 | 4,948 | 120 | 0 |
| `large-room` | 54 | 10,027 | 8,454 | 12,845 | 11,141 | 0 | 231 |
| `cold-morning`, 5% read back | 16 | 10,027 | 9,961 | 10,027 | 5,931 | 0 | 244,541 |

- `editing-sessions` had 2,900 conflicts/s for 3,449 edits/s. Its median edit took 19 ms.
- With 500 viewers, shards lost a healthy member 120 times, and 11,467 appends were acknowledged on fewer than three copies.
- The full room was expected to be worse on every figure, but removed no member and delayed other logs less. Its only flush came in the last second of the load, which may explain that. It was not investigated.
- In `cold-morning` even the median open timed out. Servers began with 127 runs each, because merges had not kept up with the preparation. A tenth of the documents and of the opens, with 23 runs, did not show the problem: on four shared cores, the open p99 was 23 ms.

## Overload

`overload` already took any number of clients. It lacked factors above 2, and stopped the load to drain it, which hides the recovery. `overload-recovery` lowers the rate with the backlog in place.

One run of `append-only` from 2,000 clients on 8 event loops peaked at 175,536 appends/s. Offered twice that for 8 s, it achieved 154,330/s, with a rejection p99 of 19 ms and 228,402 unknown outcomes. Its recovery figure is meaningless: the chosen `--rate` of 150,000 was already too high for so many clients, with a p99 of 9.4 s before the overload.
