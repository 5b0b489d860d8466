# The loss of a zone

## Problem

With 402 servers on busy machines, [a zone was paused for 8 s](where-the-time-goes.md). 0.2.0 had needed 1.6 s for that. Now almost no save completed during the pause, and the cluster had not recovered 90 s later.

The leader suspended three servers, and then sent no heartbeat for 300 ms. Five leaders followed in 5 s, and 18 in 80 s. Each was sent every undecided proposal again, and ran the leader's code for the first time. When the zone returned, each server was opening about 230 connections a second.

The simulator had never shown it, since it charges no time by default. With 135 servers and 75 µs for each message of a controller, it does.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| A server repeated its report of a silence every 3 ms, for up to 400 ms | In the simulator, 10,600 observations in 400 ms, from 90 servers | After the first 30 ms, every 15 ms: 3,400 |
| The leader examined every proposal on arrival, planned every suspension in one iteration, and decided up to 1 MiB at once | The servers sent 31,000 proposals in the first second | Entries of 128 KiB. Proposals wait unexamined, and suspensions unplanned, while the next entry is full. |
| The verdicts on slowness visited every link 20 times a second, in quadratic time | 42% of the leader's event loop, without any fault | Linear time, and an interval of 0.5 ms for each server |
| A controller ran on C1 and the serial collector, whose young generation never grew | Collections took 14% of the time. The planner's garbage was promoted, and the heap reached 2.7 GiB and a pause of 721 ms. | G1 and C2, except in a small local cluster |
| Each name lookup started a thread, which blocks the loop until that thread has run | 6% of a server's loop in a profile, which omits the wait. An overdue peer and every new connection cause a lookup. | A pool, whose threads another thread starts |
| A client opened a relay to every silent server, through the others | The connections, and the code | At most 8 unanswered relays |
| The threshold of each silent peer was computed from all peers, several times a tick | 5% to 8% of a server's loop | Once |

In the simulator, the first two changes together removed the zone from all 5,400 shards in under 0.4 s and without an election, against 1.0 to 1.2 s and one election. The changes were not measured apart.

On real machines the leader now survives, or nearly, and the cluster recovers by itself. **The target of 500 ms is still missed by far.** Neither run repeats the first one's load.

| 402 servers | Elections | Saves during the pause: p50; p99 | Longest save |
|---|--:|---|--:|
| Six on each machine, 5,000 appends/s and 4,000 tabs | 0 | 1.0; 5.3 s | 32 s |
| Three on each, 50,000 appends/s and 30,000 tabs | 2 | 1.1; 5.9 s | 35 s |

The servers are now the limit. Their machines had under 5% of their time idle in the median, while they applied the changes, connected to witnesses and probed late peers. In both runs a few saves waited for about 30 s, until 25 s after the zone's return. That cause was [found later](#the-30-s).

## What failed

- **A narrower search for spare servers.** A server had logged the status of 57 peers in the median, where placement gives it 10, and each failed peer adds two to the search. Adding one instead changed nothing in the simulator: both had 22 peers, because a witness is a peer of the primary but not of the backup. It was not kept.
- **Dropping repeated proposals by their contents** was not built. A proposal that waits for its turn finds its shard decided, which costs as little.

## A silent zone is no noise

With three zones, about half of a server's peers are in the lost one. A server with more than half there took itself for the one that is cut off, and waited for `sole-failure-timeout`. [Timeouts that grow with noise](failure-detection-under-noise.md) made all others wait too. And each failed peer added two servers to the search for witnesses, a third of which were in the lost zone and added two more.

A server now recognizes that all its peers in one other zone are silent, on at least three hosts, while one in a third zone responds. Those peers keep the configured timeout, count for no majority, and are left out of the search. Our first version let any recently watched peer count as responding. A new witness starts to watch the lost target of its shard, so the zone kept seeming alive.

| In the simulator | Before | Longer timeouts alone | With this |
|---|--:|--:|--:|
| 45 servers, just after a common stall of 380 ms: longest save | Under 0.7 s | 1.46 s | Under 0.7 s |
| 27 servers on noisy hosts: p99; longest | 1.40; 1.85 s | 1.51; 1.81 s | 0.73; 1.12 s |

## The question for a small cluster

The simulator shows no save above 3.5 s after a zone's return, with 27 or 63 servers on noisy hosts. It has no kernel, so it cannot show a full accept queue or TCP's backoff. **Which saves wait for 30 s on real machines, and for what?** 72 servers at the fleet's density should show it, if it does not depend on the size.

They did not, on 24 machines with 12 for generators. The longest Java save of a pause was 0.59 s with `92e86470` and 0.57 s with the changes. At 1.7 times the fleet's density, and without reducing the load, it was 4.7 s, just after the return, when a profiler also started on two machines.

They showed another tail. **A tab's longest save was 6.5 to 7.2 s in all three runs.** A tab tried the next server after 0.1, 0.4, 1.6 and 6.4 s, and one tab in 81 draws four paused servers in a row. The attempts now follow each other more quickly.

## Long saves after the return, in the simulator

The simulator shows some once a change of the view costs time: 6 to 18 µs for the sender and 100 to 300 for the receiver, so that 54 servers are as busy as 402. There are two mechanisms.

1. Noise has removed two members of a shard, and the third is in the lost zone. The shard waits for the whole pause, and then for a recovery.
2. The return is some 37,000 changes at full size. Servers that fall behind are removed for their silence, which adds more changes.

Both begin with needless removals, so the longer timeouts help. Each pair is one seed, with more expensive changes from left to right.

| Longest save after the return | | | |
|---|--:|--:|--:|
| Before | 11.3 s | 5.5 s | 7.0 s |
| After | 1.9 s | 2.2 s | 3.2 s |

Neither was the cause of the 30 s.

## The 30 s

With 402 servers, up to 5 of 21 Java clients completed almost nothing from the pause until up to 16 s after the return, **also at the servers that had never stopped.** Most others recovered in 4 s. So the fault was in the client.

Our first guess was that each closed connection visited the routes of all 16,080 shards. A profile of four clients gave that 3% to 7% of their event loops, and **decoding changes of the view 41% to 82%.** A client that saw a newer index in a pong or a refusal fetched the changes from that server, with one fetch in flight *per connection*. While its writes waited it pinged every server, so 267 sent it up to 800 KB each. By the time it had read those, the view had changed again, and its results waited behind the next round. That lasted for as long as the view kept changing. [Servers had had the same fault](fleet-scale.md#1000-servers-never-settled).

A client now has at most three such fetches in flight, and a connection knows its own routes. `ZoneLossScenarioTest` counts the fetches. The simulator had not shown it because its views were small, and we had not counted a client's messages.

| 402 servers | Longest Java save | Failed operations |
|---|---|---|
| `92e86470` | 16.3, 11.9, 3.8 s | 52,315, 39,087, 0 |
| With the servers' changes above | 15.4 s | 116,627 |
| And the client's | 4.8, 4.9, 5.1 s | 0, 0, 0 |

The target of 500 ms is [still missed](where-the-time-goes.md#what-stands-in-the-way). A tab's longest save took 5.0 to 8.1 s, which was not traced.
