# The cost of a browser tab

The figures are from [`gemlog bench tabs`](tabs-benchmark.md) on a VM with 32 AMD EPYC vCPUs, where up to five clusters ran side by side on separate cores. No run had an error or a wrong answer, apart from the overloaded one of 6,000 tabs, whose counts were not kept. Profiles are from a busy machine.

## The profile

1,500 tabs on four servers of one core, 70 s after the start, before the changes below, as shares of the servers' CPU:

| Thread | Share | Of which |
|---|--:|---|
| Gateway | 37% | `send` 11, polling 3, `recv` 2; handling requests 2.4; results from the cluster 4; fan-out without its `send` 3.3; pongs without theirs 1.6 |
| Compilers | 26% | C2 was still at work after 90 s |
| Server loop | 25% | `send` 5, polling 3, `recv` 2.4 |
| Write-ahead log | 9% | |

Nothing batches at this density, so the cost is the number of messages. Two items of the plan were not worth building:

- **Encoding a delivery once per room** was already so: a `Page` is shared. What remains per tab, copies and framing, is under 3%.
- **Queues instead of TCP within a process.** All of the gateway's writes to servers are 1.5%, and the servers' writes to gateways 1.2%. A quarter of those stays within a process here, and 1 in 400 in the fleet. With the reads, that bounds the gain at about 2%.

## Ping only while a request waits

Any delivery, also of an awareness renewal, made a tab ping ten times a second for 30 s. Now only a waiting request does. A viewer of an active document pings after 750 ms. An idle tab sends nothing but a probe each 25 s, and none while deliveries or restarted live reads show that the server reaches the log. Both columns ran against the servers of `4cc2db7`, alternately.

| Figure | Before | After |
|---|---|---|
| 2,000 tabs: servers, cores | 3.32, 2.64, 2.60 | 1.94, 2.14, 1.90 |
| 2,000 tabs: delivery p99, ms | 18.7, 11.4, 12.0 | 10.1, 10.4, 8.3 |
| Delivery p99 by tabs, ms | 2,500: 16, 16. 3,000: 82 | 3,000: 15. 4,500: 62. 6,000: 13,370 |
| 5,900 idle tabs: µs per tab and second | 52, 55, 51 | 20, 22, 21 |
| Paused server: longest save, ms | 568, 513, 1,347 | 460, 474, 433 |
| Paused server: **longest delivery**, ms | 598, 516, 1,352 | **877, 979, 967** |

The last row is the price: a tab that only watches notices a pause half a second later. Both pause rows include the two changes below.

## A busy editor waited seconds for a paused server

A ping's timeout includes the transfer of the bytes before it, at a very low rate. A tab that saves continuously is never silent, so it never pinged, and up to 16 KiB of long-answered requests counted as in transit: 3.7 s. For the same reason, one slow round-trip sample stayed for good, and added up to 2 s. A response now acknowledges the bytes through its request, and lowers the sample.

The first version also sent the queued parts of an upload on that acknowledgment, and so sent one more part of a refused request. An existing test caught it.

## Spreading and returning

All clients used one cyclic order of the URLs. After a pause of one of four servers, the busiest had 436, 509 and 519 of 1,000 tabs. With a random order per client it had 336, 317 and 326.

To return, a client opens a second socket to its first server, asks for `/ready`, and lets its open requests finish on the old socket, as when that server stops. A greeting alone would not do, since a server that is cut off greets too, and each return to it would stall a save for a second. A server-side rebalancing was not built: it needs the servers' loads, and behind a balancer the client cannot choose anyway.

## Large rooms

A tail began its next page as soon as the previous one was written, so a room of 1,000 kept the gateways' loops busy whatever its rate. It now pauses 80 µs per reader after a page, and at most 40 ms. A sparse edit does not wait, and a full page ends the pause.

It has been measured only on a busy machine, where the generator was late by up to 120 ms at p99, so the two constants are untuned. These runs of 15 s alternated, with 120 editors among 600 tabs beside 300 others, and C1 only:

| Figure | Without the pause | With it |
|---|---|---|
| The room's delivery p99, ms | 217, 175 | 141, 94 |
| Other rooms' delivery p99, ms | 164, 220 | 109, 63 |
| Servers, cores | 1.47, 1.49 | 1.30, 1.50 |

In one pair of profiles of the full room on saturated servers, the gateways' share of the CPU fell from 61% to 45%.

## What remained, by expected gain

[Tabs per core](tabs-per-core.md), [idle tabs](idle-tabs.md) and [hedged writes](hedged-writes.md) continue from here.

1. **Presence outside the logs.** Awareness is 38% of the appends and half of the deliveries, and each update is three cluster operations: a read of the document's state, a creation, and the append. Every opening tab also replays 1,000 states. [Since built](presence.md).
2. **The compilers on a server of one core.** With 1,000 tabs that open at once on new servers, the longest save was 2.6 to 5.5 s. `-XX:TieredStopAtLevel=1` gave 1.7 and 1.8 s, and halved the CPU of the first 35 s. Compilers at normal priority (7.9 and 4.9 s) and the default trap limits (3.4 and 3.6 s) did not help. The generator, equally cold on two cores, was up to 2 s late in those runs. An ahead-of-time cache with profiles is the next thing to try.
3. **The provider's `HEAD` beside every append,** a linearizable read that looks for a trim. The append's response could carry the first entry number.
4. **Overload is metastable.** At 6,000 tabs the backlog grew to 24 s, and nothing sheds opens or awareness before edits. Slow handshakes feed themselves too: a tab tries a further URL every 100 ms, and with 18 URLs on starved servers, the generators ran out of file descriptors at 7,000 connected tabs.
5. **Idle tabs** cost one read through five threads each 25 s, and a new live read each minute. For 4 µs, a gateway must itself end the live reads that it cannot serve, and keep the others open. Its deadline sweep, twice a second over all sockets, is another 2 µs.
6. **One write per tab for all of its logs.** The tails of a document and of its awareness pause independently.
7. **Failover in 100 ms** needs a second socket, and a faster failover of the shard: with four servers, three quarters of the logs have a copy on the paused one.
