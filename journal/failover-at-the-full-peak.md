# A failover at the full peak

One of six servers of two cores pauses under `gemline`: 150,000 appends/s and 2 million reads and deliveries a second, over 300,000 logs. [Performance](../docs/performance.md) has the alternating runs against 0.3.0. This entry has the steps, from builds with [a temporary probe](saves-first.md), on an idle VM with 32 AMD EPYC vCPUs. [402 servers](where-the-time-goes.md) have their own table.

## Where the time goes

Milliseconds since the pause. *Before* is one run of `345714a3` with `--timeline`, on a machine that other work shared. *After* is one of the faster runs of `99bf7eec`. Three figures are the first, the median and the last server, client or shard; there are too few for a 90th percentile.

| Step completed | Before | After | Limit | Why the last were last |
|---|---|---|--:|---|
| A peer reports the silence | | 20; 22; 27 | 15 | A tick of 3 ms, and the first request after the pause |
| The leader has planned | | 25 | 17 | Its probe waits for 2 ms |
| The decision is applied | | 32 | 18 | 120 proposals in C1's code, and Raft |
| A server has the view | 145; 146; 146 | 34; 35; 35 | 18 | |
| It has installed it | 149; 150; 150 | 36; 37; 38 | 19 | Cold code |
| A client has it | | 37; 42; 49 | 19 | It waits for a server's flush |
| A new primary serves | 167; 171; 180 | 45; 50; 51 | 20 | Its peers are reading the clients' repeated requests |
| **Longest save** | **288** | **111** | **21** | The backlog, at the busiest survivor |
| Save p50; p99, before the fault | 80 at p99 | 9.1; 23 | 0.5 | An iteration and a half; collections |
| Longest save in the return | 1,607 | 192 | 1 | The catch-up takes capacity that the survivors lack |

The limit is the threshold of 15 ms, and 0.5 ms for each round trip with a sync.

| Time of the busiest loop, after | Before the fault | From 30 to 130 ms |
|---|--:|--:|
| Input from clients and peers, with writes and commits | 32% | 36% |
| Held input and waiting writes | 0% | 14% |
| Deliveries and new subscriptions | 7% | 20% |
| Reads | 22% | 2% |
| Flushes to clients | 36% | 26% |
| Of the last four rows, serving peers in between | 23% | 38% |
| An iteration, p50; p99, in ms | 3.2; 10 | 13; 22 |

The loops are never idle. Half of the longest save is the outage, and half the backlog that it leaves.

## Each change by itself

One figure for each run of `99bf7eec`, in ms. The runs of one variant differ by as much as the variants do, so only the bold differences count.

| Variant | Longest save | In the return | Longest read | Save p50 before the fault | Threshold, p50 |
|---|---|---|---|---|---|
| All changes | 207, 111 | 760, 192 | 10,093, 2,195 | 9.1, 9.1 | 17, 17 |
| Peers served once in an iteration | 167, 108 | 124, 100 | **1,262, 375** | 11.8, 10.3 | **45, 63** |
| Successors by hash | 142 | 108 | 1,679 | 7.5 | 14 |
| No drills | 143, 88 | 379, 331 | 3,867, 2,408 | 10.1, 7.5 | 16, 14 |

- **Serving peers in between** keeps the threshold low, and takes capacity from the reads. Its interval therefore now grows with the backlog. That change was measured only in the final runs.
- **Successors by load** showed no gain in this comparison: the hash happened to give the busiest survivor only 6% more than the mean.
- **Drills** showed no gain in two runs. They stay, since two runs cannot exclude the 160 ms that they [once gained](failover-drills.md), and neither a crash nor a light load was compared.
- **The leader's rehearsal.** Planning the first suspension took 9 to 12 ms in three of five runs, and 1 to 3 ms in all since the leader plans 32 and discards them.
- **Priorities** were not timed alone. Without [cheaper requests](request-cost.md), five servers lacked the capacity for any order.

## The cost of the later fixes

`f8364a9e` has about 70 commits of bug fixes after `c7d2ed5d`. Each alternated with 0.3.0 on an idle VM, some hours apart, and they did not alternate with each other. 0.3.0 itself differs between the series by more than they do, so no cost is visible, and a small one cannot be excluded. In ms; † marks a run whose host withheld over 5% of its CPU time.

| Build | Longest save | In the return | Failed saves | Other failed operations |
|---|---|---|---|---|
| `c7d2ed5d` | 290†, 132, 141 | 216, 226, 274 | 0, 0, 0 | 17,495, 0, 0 |
| 0.3.0 beside it | 8,100†, 1,316†, 1,130 | 7,365, 7,227, 3,097 | 9,236, 41,032, 18,985 | 308,846, 526,886, 320,209 |
| `f8364a9e` | 185, 108, 101 | 173, 410, 351 | 0, 0, 0 | 28,594, 0, 0 |
| 0.3.0 beside it | 998, 417, 185 | 1,721, 2,942, 643 | 1,372, 6,626, 0 | 129,978, 277,524, 0 |

The 28,594 were rejections by the client's overload limit, although no read took over 2.9 s. Which of its rules applied was not traced.

## Checks

An independent tester of saturation (a model) ran 12 clusters through 91 faults, with up to three partitions, TLS and 300 clients. It checked 18.8 million acknowledged appends, 45 million reads and 95 million deliveries, and found no wrong answer. It cut no power, and only one run had a real disk. An independent reviewer (a model) found seven changed tests less strict than before, and each was tightened again.

## What stands in the way

1. **The outage is 45 to 70 ms, against 20.** No step dominates. Each is 3 to 10 ms of code that has run a few times, in a loop that is busy.
2. **The backlog drains slowly,** because the survivors have a few percent to spare. Appending the waiting writes behind a new primary's first record would save a round trip, and changes the protocol. It was not built.
3. **System calls for 64 clients** take about 1.3 ms of each iteration. A save p99 of 10 ms needs iterations of 3 ms, and so a third less work for each request.
4. **Stalls without a cause in Gemlog.** In one run without a fault, 50 of 70 half seconds had a save above 30 ms. In the worst, the loops on the first six cores and the disk of all servers stopped together for 25 to 50 ms, without a collection. The same pattern showed on another VM. We suspect the host, and did not confirm it.
5. **A new process's first load** suspends one healthy server in most runs. The traced cases were single iterations of 47 and 71 ms, within 10 s of the start.
