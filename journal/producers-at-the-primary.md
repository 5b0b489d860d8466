# Producers are decided at the primary

## Problem

An HTTP producer's position was a log property, which the HTTP server updated by compare-and-set. A review of the design (by a model) reproduced what followed from that:

- A duplicate got the log's end as its offset, since no server knew the entries of the original.
- Eviction ran in the HTTP server, by the order of registration. After 4,400 other registrations it removed an active producer, and a write of its fenced predecessor was stored.
- A producer that release 0.1.0 had stored without a subject made another subject's append a duplicate.
- A log named `.../docs/7` and the producer id `7-1` passed for the stock Yjs provider. Such a producer's retry was stored twice, and its close did nothing.

Sequence 0, every `Stream-Seq` and every duplicate also cost a read, and an append that overtook another polled the state. Hedged writes make duplicates and reordering the normal case.

## Holding an early sequence

A client's writes to a shard are processed in the order of their ids, and one HTTP server's client carries all of its producers. Sequence 1 cannot simply wait there for sequence 0, which may be behind it. Only the last option was built.

| Option | Objection |
|---|---|
| Refuse at once, and let the producer repeat | A round trip to the producer for each reordered append |
| Record a conflict, and delay only the response until the predecessor arrives | No change to receipts, but the entries travel twice |
| No receipts for producers, whose state already detects a duplicate | After an abandoned attempt, no refusal would be final, and a retry could enter a recreated log |
| **Hold the write without a record, and count it as processed for its successors** | Receipts arrive out of order |

A held write that a failover loses, after a later write of its client has committed, has no receipt and can never get one. It is answered as a conflict, and the HTTP server sends it again under a new id. A receipt does not store why a write conflicted, so the same happens to any conflict whose response was lost. The disk format of receipts is unchanged.

The hold lasts only 100 ms, because a client that has had any refusal resends nothing until all of its attempts are answered. The held bytes stay below half of one client's credit for the same reason.

The protocol requires 400 for a new epoch that does not start at 0, and the stock producer never repeats that. The HTTP server therefore still retries such an append for about 2 s. Whether one of sequences 1 to 4 was seen, which turns the 400 into a gap, is now a property of the log. It used to be a table in each HTTP server, which failed behind a balancer.

## The entries of a duplicate

One range would serve only a producer that waits for each response. The state keeps five, the stock producer's default window, as differences: about four bytes each. An older duplicate gets no offset. A log whose properties are nearly full stores no range.

## Eviction and fences

Nothing bounded can keep every fence, since each page load is a new producer at an arbitrary epoch.

| Option | Objection |
|---|---|
| One minimum epoch for all unknown producers | It refuses new clients |
| Keep the evicted producer's key, with only its epoch | About 40 bytes, nearly the state itself, and a second queue |
| **A hash table of 60-bit fingerprints and epochs** | About 14 bytes. A full bucket drops its oldest fence |

With 1,024 buckets of 64, a fence survives 30,000 further evictions with a probability above 1 - 10^-7, and about 65,000 on average. The table then takes under 1 MiB.

The old sweep decoded and sorted all properties, which the primary's loop cannot afford. Registered producers now have a key that sorts by their last use, and each registration evicts at most two from the front. An append rewrites that key only if someone has registered since its last one.

## Evidence of the Yjs provider

| Option | Objection |
|---|---|
| A URL of its own, `/v1/yjs/` | Pages that are open during the upgrade keep the old URL, and would lose edits |
| Mark a log when someone asks for `offset=snapshot` | A reader would change how writes are treated |
| **A setting of name prefixes, by default `yjs/`** | Existing deployments must set it |

I assumed that an error for `offset=snapshot` would stop a provider on an undeclared log. Its source ignores that error. It does report a snapshot that it cannot load, so the request now redirects to one.

An update that the primary refuses as a gap, or as a duplicate with other content, is stored with a new position. A reconnected provider thus pays for the comparison once, and no longer until it passes its old sequence.

## Measurements

Three servers on eight cores of a busy machine. Twenty producers sent 150 appends of 100 bytes each over HTTP/1.1. Three alternating runs of release 0.2.0 and this design gave, for each append:

| Traffic | Reads before | Reads after | Gaps (409) before | Gaps after |
|---|---|---|---|---|
| One at a time | 0.01 | 0.00 | 0 | 0 |
| Each through two servers at once | 1.01 | 0.00 to 0.01 | 0 | 0 |
| Five in flight, over three servers | 0.72 to 0.76 | 0.00 to 0.01 | 0.51 to 0.55 | 0 |

The servers' CPU time fell by about 40% in the pipelined runs. In the others, warm-up and the machine's load varied more than the versions did, so they show nothing.

The change did not save code. The HTTP server's part went from 1,021 lines in nine files to 558 in four. The primary gained 614, and the protocol and the client 232. The fences, the ranges and the holding are new.

## Tests

`OrderRulesTest`, `ProducerScenarioTest` and `HttpProducerAcceptanceTest`. The simulation's `CheckedProducer` sends hedged and reordered pipelines through random clients. The Spin model has no receipts or conditions, so it is unchanged.
