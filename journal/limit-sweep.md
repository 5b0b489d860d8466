# The limit sweep

## Problem

The [memory budget](../docs/capacity.md) was tested with the loads that had motivated it. `LimitSweepTest` instead sends every request type at its largest size, count and rate: 76 probes, each against three new servers and a controller with `-XX:MaxRAM=512m`, followed by a crash and a restart. A baseline client meanwhile appends to, reads and follows other logs. Its latency below is the longest round of those steps.

Every figure is from one run unless it says otherwise, on a 32-vCPU VM with a load average of 30 to 65 and a shared disk. The first runs also had up to twelve clusters on eight cores, so compare outcomes, not latencies.

## Findings

| Load | Before | Change | After |
|---|---|---|---|
| JSON with distinct keys of 50 KB | The server exited. Jackson's factory retains the keys that it has parsed. | A factory per body above 512 bytes | 437 MiB |
| Pipelined `GetStatus` | The controller ran out of heap: a barrier counted as one byte. | Eight pending requests per connection | 215 MiB |
| Frames of up to 16 MiB of small messages | Each of 12 probes got the server removed from shards. | `InputPacer`: after 20 ms, clients take turns of 64 messages | Three copies throughout |
| 300 HTTP/2 connections or WebSockets that upload | 553 and 640 MiB resident. A decoder keeps its whole buffer for an incomplete frame. | `InputCompactor` | 291 to 430 MiB, three runs each |
| Thousands of HTTP reads of one 10 MiB entry | Other HTTP requests timed out after 10 s. | `ReadPacer`: a window per log | 3.1 s |
| The same over 40 logs | Still timed out | Large reads get separate connections | 0.9 s, and 1.3 s for one log |
| Live reads with 790 parameters | 441 MiB, 5.8 s | `HeadBudget` and `TimedReadAllocator` | 172 MiB, 0.6 s |
| WebSocket pings from 300 connections | 3.0 s | `TimedReadAllocator` | 1.2 s |
| 400 clients with 1.2 MB of appends each | 8.6 s once, and timeouts twice | `ClientRates`: busy clients are refused first | 4.8 to 5.9 s, five runs |
| 1,000 producers at a log's property limit | 231 requests waited 50 s for a 503. Each final refusal lengthened the shard's backoff. | It resets the backoff | All got 400 |

All probes then passed. The longest baseline round was 5.9 s with the Java client, under the overload, and 6.8 s over HTTP, under seven loads at once. The peak resident size was 488 MiB.

## What failed

- **A fixed read turn of 0.5 ms.** Saturated HTTP/2 completed 28,600, 37,600 and 31,200 appends/s, against 33,700, 40,000 and 42,000 without it, in simultaneous runs. With 100 ms divided among the connections that read, it was 44,300, 40,800 and 39,700 against 39,700, 33,900 and 40,700.
- **The first `InputPacer` stopped the server** when input arrived during a held frame, because it appended to Netty's shared empty buffer. The sweep found that in one probe of 37.
- **Two further changes for the overload gained nothing**, and were removed: refusing busy clients whatever the state of the flushes (5.3 s), and restarting the count of a connection's writes during a long backlog (5.0 s). On tmpfs the same load gives 1.9 s. In a profile, saving checkpoints, with their uncommitted records, took 60% of the flush thread's time, which is the next thing to change.
- **Ended subscriptions in the delivery queue** retained their conditions, but a probe reached only 445 MiB with them. They now leave the queue all the same.

Refusing frames with many messages would have been simpler than pacing them, but the protocol allows them.

## Shorter delays

The sweep passed, but many probes still delayed other logs for seconds. These runs had two probes at a time on a VM with 8 vCPUs, and cold JVMs. Each figure is one run.

| Load | Before | Cause | Change | After |
|---|---|---|---|---|
| Native floods of pings, listings or subscriptions | 1.3 to 2.9 s | A quiet client got a pooled array of 128 KiB, was charged for it, and was disconnected as a large holder. | An open frame counts its length until the socket is full. | 0.2 to 0.4 s, and 1.5 s for subscriptions |
| Native floods of reads or resubscriptions | 3.1 to 5.6 s | Probably 300 holders below 64 KiB used up the reserves. | A holder leaves 16 times its bytes free, and client buffers stop at 97%. | 0.2 s |
| HTTP/2 and WebSocket control frames, heads and tiny parts | 1.0 to 1.7 s | Every busy connection had a turn in every iteration. | `ReadScheduler` replaces `TimedReadAllocator`: four turns per iteration. | 0.1 to 0.2 s |
| Reads of 40 large logs | 1.2 s | The first read of each shared the connection of the appends. | Only two reads of unknown size at a time do. | 0.2 to 0.3 s |
| JSON bodies of several MiB | 0.8 to 1.4 s | They were parsed on the loop. | A worker parses them. | 0.3 to 0.5 s |

Wrong guesses:

- **A queue of turns suffices.** It made one probe worse, at 4.2 s. Once a client has closed, Netty's epoll transport reads its socket to the end, without asking the allocator. Reads of one byte turned that into timeouts. The input of a flooding connection is now discarded there.
- **The native delays have the same cause.** The same change there gained nothing measurable. The client's debug log showed the real cause.
- **A connection's first turn should come first.** With 2,000 busy connections, others then waited for 30 s. Two queues now alternate, and the longest wait was 8.8 s. A quiet connection then waited for up to 1.7 s when its request filled a shrunken read buffer, so a read now takes at least 1 KiB.
- **Every large page can wait for its turn.** With 5,000 readers of one log, the next page found most of them still waiting, so they left the shared subscription. The delivery p99 rose to 10 to 15 s, and hundreds of responses ended. The first parts of a page now leave at once.

`gemlog bench http` ran alternately with `837d207`, on three servers of two cores. The builds differ in the native flow control too.

| Load | Before | After |
|---|---|---|
| 30 HTTP/2 connections of 120 streams, 1,000 appends/s | 177, 132, 143 | 202, 159, 160 |
| 300 of 120, on two different machines | 145, 116 | 90, 110 |
| 2,000 of 100 | 22 | 89 |
| 5,000 SSE readers of 1,000 appends/s, delivery p99 in s; the generator was saturated | 1.8, 2.1, 1.6 | 1.0, 0.7, 0.7 |

The earlier build also had runs of that last load with a p99 of 0.15 s and of 6.4 s, so it shows no certain difference. Short iterations probably cost the throughput at 300 connections.

## The features of 0.3.0

Fifteen more probes take snapshots, versions, forks, fences, retentions, quotas, prefix deletions, feeds, presence and reads by time to their limits, or offer ten times as much. After the crash, they also check the stored versions, forks, feed and deletions. All probes but `capacity/full-disk`, 93 in all, ran once on the code after the speed work, two at a time on a machine with a load average above 100. No node exited or exceeded 512 MiB, although one reached that with seven loads at once. No request for another log failed.

| Probe | Result |
|---|---|
| 10,000 versions of one log | [A quadratic search](search-for-a-free-slot.md), now fixed |
| 256 prefix deletions at once, of 60,000 logs in all | None had ended after 2 minutes, the probe's first limit. With 8 minutes, the whole probe took 289 s. Each deletion takes at least three paced steps in each shard, and they share the steps evenly, so all end together. They [now share a pass](many-prefix-deletions.md). |
| 12,000 quotas with the longest prefixes, and a log for each | 301 s, in which a profile showed every process mostly idle |
| 200 forks of 4 MB at once over HTTP | 138 got 503, which named the limit |
| 20,000 presence values of 4 KiB | Refused at the share of subscriptions, so a server of 512 MiB is far from the 16 MiB that a room may hold |
| Twelve forks of the largest log | The longest round of another log, 2.4 s |

The first presence probes passed without testing anything: they closed their clients before those had connected. They now require a change to arrive.

## Open

- 200 new TLS connections with conditions of 250 KB still paused the loop enough for a removal.
- About 2,600 short-lived clients that write to 40 shards fill the session share, after which writes that need a session are refused until sessions expire.
- Seven loads at once still delay other logs by 1.5 to 4.4 s. The largest entries and properties, write overload, aborted HTTP reads and several TLS probes delay them by 1 to 3 s.
- Since the session share of the smallest server fell from 16 to 6 MiB, proportionally fewer clients fill it.
