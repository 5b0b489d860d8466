# Overload

## Problem

Overload had been made safe for heartbeats (see [failure-detection.md](failure-detection.md)), but a server still accepted 64 MiB of uncommitted writes. Those queued in front of every other log, survived collections, and grew the process to 1.8 GiB. Clients rejected nothing until they held 250,000 requests, and the benchmark hid that, because its generator blocked at 200,000.

## Servers make clients wait

A server stops reading connections that keep writing while it has more than `write-window` uncommitted. `hot-log` floods one log beside `fleet`, on two 8-vCPU VMs:

| `write-window` | Save p99 of the other logs (5 to 15 ms before) | Hot log, appends/s |
|---|---|---|
| None | 105, 116 ms | 239,000, 242,000 |
| 2 MiB (chosen) | 46, 51 ms | 236,000, 246,000 |
| 768 KiB | 28, 42 ms | 160,000, 194,000 |
| 256 KiB | 23, 31 ms | 121,000, 148,000 |

2 MiB costs no throughput. The rest of the delay is probably the machine, whose eight cores the flood saturates. The peak resident size under overload fell from 1.8 to 0.9 GiB.

The earlier objection was that a failover would fill the window and block the other shards. A shard that has not committed for two ticks therefore does not count. At first that was evaluated only at each tick, so clients stayed throttled during a pause, and the writes of the paused primary were then resent behind that backlog: 721 and 782 ms at 140,000 appends/s, with the removal at 460 ms. Exempting writes to a stalled shard as they arrive was not enough (668 to 1,010 ms in seven runs), because the window also capped throughput while deoptimized code worked off the backlog. With a window 16 times wider from a late heartbeat until 2 s after a suspicion, four runs took 627 to 810 ms, and four without any window 666 to 900 ms.

A server used to refuse writes while its flushes were behind. The client then waited for all of its attempts and resent them behind its own backlog, which doubled their wait. They now wait in the socket instead.

## A window for a hot shard

The 2 MiB window still left the other logs at a p99 of 45 to 67 ms: it is a standing queue of about 25 ms in front of the peer links and the disks. To find what any limit could gain, we lowered the flood's own number of outstanding appends. One run each, with a p99 of about 8 ms before the flood:

| Outstanding | 50,000 | 1,024 | 256 | 64 |
|---|---|---|---|---|
| p99 of the other logs | 67 ms | 24 ms | 26 ms | 19 ms |
| Hot log, appends/s | 184,000 | 140,000 | 64,000 | 24,000 |

The floor belongs to a machine that is 70% busy before the flood. Most slow saves fall in the first 10 s, while the compilers run and placement moves the other primaries off the flooded server. On tmpfs the floor was 16 ms, so it is not the disk.

| Option | Why not |
|---|---|
| Pause the flooding connection earlier | It delays the other logs of that client, which may be a whole application server |
| Hold the excess in the server | Tens of megabytes would survive collections, and the limit is then the socket again |
| Refuse the excess | Half of what the server decodes would be refused, and the client drains its pipeline each time |
| A rate that follows the other logs' latency | Not built. A window needs no controller, and bounds the queue on any hardware. |
| The primary tells the clients a window for that shard | Chosen. It reuses `GrantCredit`, which released clients ignore, so `write-window` remains their limit. |

A client starts each shard at 1 MiB and doubles that per round trip. Otherwise 26 MB would be in its socket before the primary had seen the first append.

It took three versions:

1. Only the server's primaries counted as other traffic. The limit worked for 8 s, until placement had moved them all away, although the server was still a backup of 80 shards: p99 39 to 49 ms.
2. Records from other primaries count too: 27 and 28 ms at 72,000 to 82,000 appends/s. With 128 KiB it was 25 and 31 ms at about 50,000, and with 64 KiB 21 and 26 ms at about 30,000, so the default is 256 KiB.
3. A shard must also take 20 to 40 windows a second. On overloaded servers, a round trip of 100 ms or more would let the window starve a log of 4,500 appends/s. We suspect that in a [repair](subscriber-lag.md) in which 25,797 saves failed under the first version, but that host was also busy.

| Alternating runs | p99 before and during the flood, ms | Hot log, 1,000 appends/s |
|---|---|---|
| One server per machine, without the window | 12, 74; 15, 55; 16, 170 | 150, 152, 115 |
| With it | 15, 24; 15, 22; 17, 24; 34, 36 | 36, 41, 34, 34 |
| One machine, without the window | 10, 70; 15, 59; 6, 53 | 196, 187, 216 |
| With it, and later commits | 8.5, 35; 7.1, 23; 10, 29 | 80, 91, 79 |

A hot log alone gets no limit, but may have lost 5%. In six alternating pairs of `bench hot-log --rate 500000 --set generator.maxOutstanding=50000`, it took 250,000 to 388,000 appends/s (mean 313,000), against 295,000 to 395,000 (mean 331,000) before, and was slower in four. We did not find out whether that is noise or the client's window.

The price is the hot log's rate, which is about 500 appends per round trip for as long as any other log is in use on its server. Two floods that share a server equally may both escape the limit, and other logs of the flooded shard still queue behind the flood in the same client.

## Clients reject

| Option | Why not |
|---|---|
| Servers refuse, and clients report that at once | A server must read and answer twice its capacity, and a released client retries |
| Reject above a fixed queueing delay, as CoDel does | It fails bursts, and loaders with a large window, that used to succeed |
| Reject a write whose expected wait exceeds a quarter of its timeout | Chosen. The caller's timeout states its tolerance. |

It took five versions:

1. A check once a second, twice in a row. The queue had reached 12 s by then, and a generator with 16 clients ran out of heap: 11,000 appends/s over 5 minutes.
2. Intervals of 250 ms, timed by completions. It counted only completions of queues above 16 writes, underestimated their rate, and rejected 994 saves during a recovery in which none waited for 1 s.
3. It counts every completion, and applies only after writes have really waited for a second. It also tolerates the queue length at which it began, so that a caller with a fixed window is not rejected. After an overshoot that tolerance kept the queue at the timeout: 526,000 writes timed out in 90 s.
4. The first rejection ends the tolerance, and each one extends the limit.
5. The first rejection waits until a write would use three quarters of its timeout. At a quarter, the return of a server at 70% of peak had up to 46,000 saves rejected, although none waited for more than 2.1 s.

Version 5 moved the bound on the longest queue in `OverloadGuardTest` from 2,500 to 3,000 writes up to 7,000 to 8,000. A model that wrote neither reviewed that. The bound follows the documented change of policy, is two-sided, and stays below the timeout of 10,000. But the new test was **less strict after the first rejection**: it looked only at the final queue, so a guard that admitted some writes to a longer one passed. It now also requires that no write joins a queue above 2,500 from then on, and such a guard fails. The policy's cost is that a lasting overload first queues three times as many writes.

The reads of a shard have a guard of their own, which orders them by arrival, since a retry gets a new id. It is tested against a scripted server, and not benchmarked.

## Measuring it

A generator that offers 400,000 appends/s and holds a million of them needs more than the five cores that three pinned servers leave. Its own collector then stalls it, and the figures show the generator. The published runs therefore put all three servers on one core.

That is harsh in its own way: with a third of a core, a loop paused for 563 ms and its server was removed. Four of four such runs had a removal, and none of the runs with a core per server.

## A client that only rejects

This is **not fixed**. An earlier build completed 248,000 of 360,000 appends/s with a core per server, with no removal and a rejection p99 of 20 ms. At 1852fab on a faster VM, the search found a higher peak, so the scenario offered 748,000/s to four client threads. The cluster then completed 25,000/s. The earlier build was not run at that rate.

A repetition on another machine showed servers at a tenth of a core, and a client thread at 100%. It spent 53% of its time in `WriteRequest.abort`: the exception, its stack trace and the generator's callback. With 12 threads the cluster completed 386,000 of 644,000/s. That run lost 86 memberships on a contended host, and was not repeated.

The rejection happens on the event loop, which also has to send the accepted writes. Rejecting on the caller's thread, while a shard is known to be overloaded, would slow the caller instead. It has not been built.

## A thousand clients

Before the request credit, `overload-recovery` with 1,000 clients, 64-byte entries and three servers of one core, at twice the peak of 63,000/s, one run: 61,000/s completed, but the rejection p99 was 9.8 s, 77,000 outcomes were unknown, and the p99 was still 9.9 s a second after the overload.

The first guess was that the removal of a "slow" server caused the rest. With that verdict disabled and 200,000/s offered, nobody was removed and 92,000/s completed, but saves still timed out in 20 of 24 seconds, long after the shedding had begun. Reading the code gave two further causes, neither of them measured alone:

- A client's limit has a floor: eight requests per server, and one for each shard whose queue is empty. A thousand light clients stay below it, and together fill the servers.
- The clients with a backlog then share what the fair scheduler leaves, a millisecond per iteration over a thousand sockets. Their results arrive in bursts that are seconds apart, from which no rate can be estimated.

So a client cannot infer an overload that other clients cause. Three more causes showed in the code. Input of up to 2 KiB was handled without any bound, so a thousand sockets could silence the loop for hundreds of milliseconds. A client's ping waited behind its own backlog, so it reconnected through a relay, which added load. And it counted only the queues that had a result in an interval, an eighth of them.

### The request credit

This was built in 8c535590 and 3444d433, and then [removed](#why-it-was-removed). The account below describes those commits.

The loop now bounds all client input, and so sees how long it waits. `CreditController` turns that delay into a number of unanswered requests for each connection, and the client keeps the rest. A stated overload lets `LoadShedder` decide at a quarter of the timeout, and turns relays off. It still rejects only for a caller whose backlog grows, so a fixed window or the backlog of a failover is not refused.

| Option | Why not |
|---|---|
| Refuse the excess at the server | It would read and answer up to ten times its capacity. |
| Divide the credit in bytes among the connections | That credit is per shard, and a light client has one request in each of 40. |
| A credit from each client's own latency | The round trip and the queue are one number there. |

Each row is one run of 20 s with 1,000 clients and three servers of one core, on 12 reserved cores of a machine with a load average above 100. They show only large steps, and the earlier code was not run beside them.

| Version | Peak; completed, per second | Rejection p99 | Unknown outcomes | Removals |
|---|---|--:|--:|--:|
| The credit, at twice the peak | 53,000; 72,000 | 9.3 s | 3,292 | 0 |
| No relay in an overload; the credit follows the `Hello` | 61,000; 99,000 | 0.03 ms | 0 | 0 |
| The client's limit ignores its estimate of the round trip | 53,000; 74,000 | 9.4 s | 0 | 0 |
| Small input has its own queue; waiting requests are rejected at a quarter of the timeout | 64,000; 86,000 | 2.9 s | 0 | 0 |
| The same at ten times the peak | 131,000; 141,000 | 13.5 s | 331 | 0 |
| With the last two fixes below, at twice the peak | 84,000; 132,000 | 2.6 s | 0 | 0 |

At ten times the peak, the median rejection took 8 s, probably because three generator threads could not offer 1.3 million appends a second. In the last row, the p99 was 23 ms from a second after the overload, against 36 ms before it.

### Wrong guesses

- **One queue for all held input is fair.** A hot log's client then gets one quantum per round of a thousand, and starves below saturation.
- **The connections of an interval are those that wait.** When each turn serves a deep backlog, an interval sees few. The minimum credit then rose with the delay, to 128 requests at 7 s. The simulator showed that only once it bounded its input too.
- **A client's total backlog shows an open loop.** It stops growing once the client rejects for one server, and the others then kept 2.5 s of backlog.

### What is missed

The backlog of the onset is rejected after 2.5 s, not in 10 ms. In the simulator that was 15% of the rejections of a 9 s overload, and its test allows 2 s for the latency to return to normal. Rejecting sooner would refuse bursts and cold starts that succeed today.

The credit added about 370 lines and replaced nothing. `RoundTripEstimator` and the credit in bytes still serve overloads that a loop cannot see: a saturated link, a slow disk, one hot shard. The scheduler and the memory accounts of the HTTP gateway were not merged with the server's.

### Why it was removed

On a machine with a load average of 90, `FailoverAcceptanceTest` had saves rejected during a failover, although its caller has a fixed window and a timeout of 60 s. The claim that the backlog of a failover is not refused was wrong.

A server also states an overload when it is briefly slow. The client then decided after two intervals, from the rate of the second alone, and counted the queues of shards in an outage as backlog. A predicted wait of a quarter of the timeout sufficed, although no request had waited for that long. Two unit tests reproduced such rejections, one with a slowdown of 1.5 s and one with the queues of a failover. We did not reproduce the acceptance test's failure itself.

| Option | Result |
|---|---|
| Decide at a quarter of the timeout, once the saturation has lasted for that long | Not built. A slowdown of 3 s would still fail saves that could complete within 10 s. |
| Also require a wait of three quarters of the timeout | Both unit tests passed. But in `ManyClientsScenarioTest`, 1,031 rejections from 7 to 9 s into the overload were of writes that had waited, where it allows fewer than 94. |
| Remove the credit | Chosen. That no save fails in a failover matters more than early rejections. |

The bound on small input in `FairScheduler` went with it. An overload from a thousand clients was therefore not fixed then. [Admission under overload](admission-under-overload.md) continues from here.

**Tests.** `LoadShedderTest`, `FairSchedulerTest`, `WriteTest`.
