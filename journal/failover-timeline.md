# The timeline of a failover

## Problem

The roofline of a silent failure is the timeout of 20 ms plus about 3 ms for the compare-and-set and the new streams. The simulator reaches it. Real servers took 114 to 182 ms.

## Where the time goes

The first pause of a server under `fleet`:

| Step | Time |
|---|---|
| Verdict | 25 ms |
| Proposals | 5 ms |
| Compare-and-set, in 2 or 3 serial rounds | 10 ms |
| Installing the configurations | 8 ms |
| Opening the witnesses' segments | 10 ms |
| Rerouting by 64 clients on 2 event loops, before they skipped unaffected routes | 40 to 50 ms |

Most of this code runs for the first time, in the interpreter. From the fourth pause of the same cluster on, the longest save was 34 to 44 ms (4 servers, 50,000 appends/s).

## Options

| Cost | Option | Verdict |
|---|---|---|
| Class loading and linking | **A rehearsal without effects at startup**, in servers and controllers | Chosen. It does not compile the code. |
| | Real removals as drills, a second cluster in the process, or an AOT cache | Rejected |
| Deoptimization of the hot path by branches that were never taken | **No uncommon traps** | Chosen. A server's return cost 44 to 59 ms instead of 105 to 246 ms. |
| Collection pauses of 15 to 40 ms, caused by page faults in a growing heap | **Prefaulting in the background** | Chosen. The longest pause was 16 ms instead of 44 ms in one of three runs, and equal in the others. |
| | Shenandoah | Most pauses were below 1 ms. Not adopted. |

## Result

`pause` with `append-only` at 100,000 appends/s, 6 servers of 2 cores on a quiet host, three runs. No append had fewer than 3 copies.

| | Probes alone | With the options above |
|---|---|---|
| Longest save | 114, 182, 165 ms | 122, 94, 109 ms |
| Longest save at the server's return | 51, 44, 59 ms | 47, 38, 48 ms |

**The target of 50 ms is missed,** by interpreted code and by the backlog that grows meanwhile.

The pause takes 400 reconfigurations: 120 removals, 120 joins, 120 releases of former holders and 40 handoffs. No commit waits for a release.

## Many shards

`mass-reconfiguration` (15,000 shards) **is slower than at 2684925**. In 8 alternating pairs of runs on noisy hosts of 8 cores:

| | 2684925 | Now |
|---|---|---|
| Longest save | 294 to 621 ms | 665 to 1,086 ms |
| Three copies again | 5 to 13 s | 15 to 51 s |

The cause is unknown. The runs were no faster with uncommon traps (4 runs) or without eager removal (1 run). The tick visits every replica, and took about half of the event loops' samples.
