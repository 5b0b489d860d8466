# What a moved subscription costs

## Problem

Under `gemline`, 88,000 subscriptions move in a failover, and again in the return. [The plan](catch-up-after-a-failover.md) was one message for each shard. A profile with timestamps first measured what that would save, on three servers of two cores at 40,000 appends/s.

| Work | Samples of 1 ms | For each subscription |
|---|--:|--:|
| New primary: decoding `Subscribe` | 11 | 0.1 µs |
| New primary: registering it | 76 | 0.9 µs |
| New primary: starting it | 37 | 0.4 µs |
| Old primary: ending and redirecting it | 68 | 0.8 µs |
| Client: ending the attempt, with `Unsubscribe` | 111 | 1.3 µs |
| Client: repeating it | 97 | 1.1 µs |

**The messages are a small part.** Most is cache misses on the subscription, its name and its neighbors in a list. The total is about 25 ms for each of five survivors. The harm came from when that work ran, and from what it left to the collector.

| Cause | Change |
|---|---|
| A deposed primary ended all subscriptions inside the change of its view: 70 ms after a pause, and over 1 ms for each handoff | `ShardFeeds` marks itself as stopped, and redirects in steps. A subscription of stopped feeds uses no storage. |
| Each kept five objects: its name, the name's bytes, its condition and its identity besides itself | One. It shares the feed's name and the empty condition. |
| Registration read the log's state, ahead of the connection's writes | Only a subscription that has no log yet reads it |
| At the peak, the queues that start subscriptions exceeded their quantum, and then shared a sixteenth of the time with the reads of 64 connections. The starts took over 4 s, and cost several times more, since each gap had grown. The longest delivery was 9.1 s, under a profiler. | [Long deliveries have a queue of their own](saves-first.md). The longest delivery was 2.1 s in the next run, which also had other changes. |

A subscription to an unchanged log already needed no storage read.

## Not built

| Option | Why |
|---|---|
| One message for a shard's subscriptions | It would save the decoding and a part of the client's encoding, about a tenth of the total. A client has 34 subscriptions in a shard. |
| The new primary names the changed logs | Each of 64 clients would get every such name, an estimated 96,000 in 250 ms. All subscriptions must still be registered later. |
| No `Unsubscribe` | A subscription that was sent under an old view may have started in a later epoch of the same server, and would then stay there |
| Registering each subscription at the successor in advance | It doubles their memory and their ordinary cost |

## What remains

The work still grows with the subscriptions, but in steps behind the writes. A collection takes about 0.4 µs for each new one, even as one object, so [handoffs are paced by them](returning-server.md). A failover cannot be: a survivor's next collections took 11 to 22 ms instead of 4.
