# Scaling to a fleet

## Problem

Nothing had run on more than six servers. The design claims that failure work grows with shards, and that a server's idle cost is independent of the fleet. We ran 48, 400 and 1,000 server processes on separate virtual machines to find what the claims had missed. [Earlier figures](earlier-figures.md#scale) has the machines and the results. Every comparison below is one run against one run, on noisy machines.

The simulator came last (`simulate fleet 1000`, 4.5 minutes on one core). It charges no time for computation, and most faults below were CPU time, so it found none of them. It confirmed that heartbeats, the bytes of a failover and its duration do not grow, and that formation takes exactly the controller's pace: shards x servers x 250 ns.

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

## What grew with the fleet

| Fault | Change | Result |
|---|---|---|
| The leader planned over all shards four times a second | A round is skipped in proportion to the shard count, and 20 times as often while the view and the servers' availability are unchanged. Loads are still smoothed in every round. | The leader of 1,000 servers fell from 68% of a core to 11% |
| With unequal zones, every round scanned all shards for moves that the zones forbid, up to its work limit | Replicas are balanced within each zone | The leader of 48 servers fell from 12% of a core to 4% or 5% (equal zones in the second run). The old rule also gave a new server in the largest zone nothing. |
| A configuration was about 330 bytes of objects (by count), in every server and client | The view keeps the wire encoding, about 50 bytes, and forwards it without encoding again | Not measured by itself |
| G1 never returned the heap that it had reached | A periodic collection of an idle heap, `MaxHeapFreeRatio=80`, and a trim of the native heap | 197 to 131 MiB resident, with 24 servers after 3 minutes |
| Servers that had the first view removed peers that were still waiting for it | No proposal for a shard's first configuration during twice the time that the view needs to spread. A server also tells the leader when a peer has supplied a large delta. | Forming 1,000 servers fell from 74 s to 18 s. Peers still suspected each other over 2,000 times, and proposed nothing. The second change was not measured by itself. |

We rejected planning only on change. A plan ends at a work limit and starts at a random shard, so an empty plan does not prove that none exists.

## Idle CPU is wake-ups

An idle event loop woke 200 times a second, mostly for one heartbeat, and a wake-up costs about 100 microseconds on these machines.

| Attempt | Share of a core |
|---|---|
| Before, with 19 peers | 3.3% |
| 10 or 11 peers ([placement](ring-placement.md)) | 2.3% |
| Also no stream per replica and heartbeat in the check for damage, and a periodic collection every 45 s instead of 20 s | 1.7% |
| Also ticks aligned to the clock, so that all heartbeats arrive together | 1.8%, side by side with the row above on the same 16 machines. Removed. |

We did not try two ideas that would delay failover: reading the UDP socket only at ticks (up to 25 ms), and slower heartbeats between idle servers.

## Saves timed out behind reads

The first run at full rate had 38,381 saves time out, mostly 25 to 65 s after the loss of a machine. We suspected the start of repair. That was wrong: 48 servers at the same density, with a log of 3,600 appends/s, lost the machine of that log's primary and repaired it without an error, and the longest save during the repair was 634 ms.

The series of the failed run pointed elsewhere. Errors came at a steady 3,100 a second, about the rate of the busiest log, no server was removed, and deliveries lagged by up to 88 s. That log needs about 18 MB/s over the two or three connections of one generator, whose tunnel was saturated. We capped a generator's link below its demand, and got the same signature: "did not answer" about a healthy server, and lagging subscribers.

A server queued up to 4 MiB of reads and deliveries per connection, and the kernel as much again. The acknowledgment of a save waited behind them. `OutputLimit` now lowers that limit to 128 KiB while a backlog lasts, and `TCP_NOTSENT_LOWAT` bounds the kernel's part. A fixed low limit would send the subscribers of a large fan-out to the storage at every burst, and a second connection for bulk output would double the sockets of a server. We built neither.

| One log of 3,600 appends/s, over 60 Mbit/s, for 40 s | Save p50 | p99 | Read p99 | Reads timed out |
|---|---|---|---|---|
| Before | 803 ms | 1,245 ms | 9.0 s | 24,902 |
| After | 257 ms | 541 ms | 2.8 s | 0 |

Subscribers fell 40 s behind in both runs, as they must. No save timed out in either, so the link of the failed run must have been slower still, and the diagnosis rests on the signature.

With this change and 64 generator machines instead of 24, the full rate ran for 10 minutes with a p99 of 73 ms and no error. We cannot divide that gain between the two.

## Two delays that looked like noise

**A save of 1.5 s after most pauses.** We had blamed the client's relays. The logs showed proposals after exactly `sole-failure-timeout`: our script chose the first server of machines with nearby numbers, which are neighbors on the ring, and never restarted the earlier victims. Those shards had two members, and behaved as designed. With distant victims, five pauses gave 460 to 901 ms.

**700 to 835 ms for a stalled disk.** The server quarantined itself after 306 ms, and its event loop then blocked on the log line that said so, because the log was on the same disk. Peers removed it 400 ms later for silence. A node now writes its log on another thread, and the same fault costs 458 ms.

## A status request caused elections

The leader of 1,000 servers lost four elections while a script asked for the status every 3 s, none in the 80 idle seconds that followed, and one during the bulk load. A status decoded all 40,000 configurations on the event loop, into heap pages that had never been touched. We did not profile it, so the cause is inferred. The scan now runs on the worker. That is untested at this size.

## Throughput is not linear

The first measurement overloaded single-core servers sevenfold, and gave 71% and 68% of linear with up to half of the appends on fewer than three copies. With bounded load and three copies, three-core machines give 64% at 12 and 42% at 48. Three machines put five appends in a packet, and 48 machines need 1.6 packets per append. An earlier trial on other machines, open loop and with rejections, reached 89% at 12, so the machines matter as much as the size.

Fewer peers was the only remedy that we built. Holding small frames for a millisecond would cut packets at the price of every save's latency. Fixed groups of three would batch replication as well as three machines do, but not the clients' requests.

## What remains

- The start of a repair pauses the receiving servers for 200 to 440 ms at a time, and saves took up to 1.8 s. A few neighbors each start many copies at once. [A small reproduction](subscriber-lag.md) explains the reads and deliveries, but not these pauses.
- Servers with 0.4 cores miss heartbeats under a bulk load, and remove healthy members until it ends.
- The leader's heap grows to 1 GiB under load with 400 servers, from the garbage of planning and of statuses.
- Every server gets every change, so a cold start or the loss of a zone moves shards x servers configurations. Sending a server only its own shards would need a view rule per shard.
- A client rereads a server's address only when one of that server's shards changes. A restart changes them all.

## The question for the next run

Suspensions, drills, splits, partitions and browser tabs have run on at most 100 servers, on one machine. One machine of 32 cores cannot give 400 servers a core each, nor a network and hosts that pause independently. Only separate machines can answer these:

1. Do 400 servers form, and carry 150,000 appends/s beside browser tabs, with every answer right? What breaks first on the way to 1 million appends/s and 1 million tabs?
2. What do a crash, a pause, a slow disk, a lost machine and a lost zone cost a save, beside the machines' own round trips and syncs?
3. How often is a healthy server suspended when 134 machines pause independently, and do suspensions then help or harm?
4. Where does the time go: computing, sending, the disk, or waiting?

The first, second and fourth need the full size, since a gateway's connections, the view and the leader's work grow with it. The comparison in the third runs on 48 servers at the same density.
