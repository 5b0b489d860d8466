# Scaling to a fleet

## Problem

Nothing had run on more than six servers. The design claims that failure work grows with shards, and that a server's idle cost is independent of the fleet. We ran 48, 400 and 1,000 server processes on separate virtual machines to find what the claims had missed. `docs/performance.md` has the machines and the final figures. Every comparison below is one run against one run, on noisy machines.

We skipped the planned rehearsal with 1,000 simulated servers. The simulator charges no time for computation, and most faults found below were CPU time on an event loop or a worker.

## What we expected, and what happened

| Suspect | Finding |
|---|---|
| A report to every controller each second | Harmless: a follower used 3% of a core with 400 servers. Unchanged. |
| A planning round of 22 ms, four times a second | Real. The leader's loop was 15% busy with 400 servers and no changes to make. |
| Each delta scans all shards | Real in principle, since a new leader computes one delta per server. Not measured by itself. |
| Default memtable and cache sizes | Harmless with 4 GiB of memory per server. |
| The generator's 64 clients need too much CPU | Wrong. They used one core per machine. The packet forwarding of their machines was the limit. |
| Not suspected | The first view caused an election storm; starting servers starved; history reads of one log occupied all read threads. |

## The first view caused ten elections

At bootstrap the leader encoded the 385 KB view for 400 servers in one turn of its loop, which outlasted the election timeout. Each new leader was then asked for the whole view by every server that still lacked it. The term went from 4 to 14 in 7 s, healthy servers were removed, and 1,420 shards were still moving 8 s after the bootstrap.

| Option | Verdict |
|---|---|
| A longer election timeout | Slows every failover, and the needed value grows with the square of the fleet. Not tried. |
| Encode once and share the bytes | Saves the CPU, but Raft heartbeats would still queue behind 150 MB. Not tried. |
| Limit each push to 20,000 changes, pace pushes, and serve followers in turn | Chosen. No election, and every shard at full strength at the first status, 1.3 s after the bootstrap. |

Pacing is affordable because servers also fetch the view from any peer that is ahead. In the same build, planning moved to the worker and deltas began to skip unchanged blocks of 128 shards. The heaps were also touched in advance, so the gain of each change by itself is unknown.

## Pacing starved starting servers

In a cold start, 98.6% of the shards had recovered 16 s after the controllers, and the other 217 after 34 s. A registering server has no peers, so it waits for its turn at the leader. The leader answered only reports, so after 3 s of silence the server reconnected and went to the back of the queue. Ten servers did so ten times. The leader now answers registrations too.

## One busy log collapsed its server

With Zipf 0.8 over 50,000 logs, the busiest log takes 3,600 appends/s and about 100 history reads/s. Two trial runs had 272,061 and 71,169 reads time out, and in the first, 11 subscribers of that log had not caught up 10 s after the load ended, which the generator counts as violations.

Our first guess was heap growth: these machines fault in new memory at only 200 MB/s. Touching the heaps in advance left the save p99 where it was (1.5 s, then 1.6 s). A thread dump then showed all four read threads in `BufferCursor.isSorted`. Each history read decoded the key of every change that the log had in the memtable, only to confirm an order that a repair or a hash collision alone can break. Those reads held the connection's eight query slots, so tail reads and subscriptions waited too.

We considered checking the order through the changes' back pointers, and rejected it: a pointer is only a hint after a restart, and the same cursor writes runs. Instead, entry reads try the unchecked order first. A result with a gap was already discarded and repeated with checked cursors. The read threads fell from 77% of a core to 1%.

## 1,000 servers never settled

With ten servers on each four cores, the shards were placed within 20 s. Then late heartbeats removed healthy members, each removal went to 1,000 servers, and that work made more heartbeats late.

| Attempt | Result |
|---|---|
| Default JVM options for the controllers | 31,212 of 40,000 shards degraded after 70 s; repeated elections; clients could not get a view |
| G1 and the optimizing compiler for the controllers; an adaptive failure timeout; only changed replicas evaluated | 33,957 degraded at the peak, then between 6,300 and 11,500 for as long as we watched (110 s) |
| The same, with one fetch of the view in flight per server | 31,352 at the peak, and none after 58 s |

We first blamed the controllers, and then the evaluation of every replica at each change. Thread dumps showed four of six event loops encoding, decoding or applying deltas instead. A server with held messages asked another peer for the view on every tick, without waiting for the previous answer, so the later it was, the more copies of a larger delta it received. It now waits for the answer or for 300 ms. The price is up to 300 ms when the asked peer is dead and the controller's push does not arrive either.

## What remains

- In two of three pauses of a single server, a save completed 2 s after the pause began, with a latency of 1.5 to 1.6 s, while all others took under 450 ms. The likely cause, from reading the code only: after 600 ms of silence a client reaches a server through a random relay, keeps that relay while it has subscriptions, and gives a relayed connection 2 s to answer. A pause of the relay then delays a healthy server's shards.
- The initial wave of removals at 1,000 servers. A controller also pushes changes that a server already has from a peer, since reports carry no view index.
- Overloaded clusters of 12 and 48 single-core servers ran with fewer than three copies. We lost those logs, so the reason for the removals is unknown.
- Every server and client gets every change, so a cold start or the loss of a zone moves shards x servers configurations. Sending a server only its own shards would need a view rule per shard.
- A history read still scans the hashes of the shard's memtable, and one connection's slow reads still delay its fast ones.
- A client rereads a server's address only when one of that server's shards changes. A restart changes them all.
