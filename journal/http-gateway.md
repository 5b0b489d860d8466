# The HTTP gateway

## Problem

The Durable Streams protocol has state that a log lacked: a content type, closure, a writer sequence, producers and an expiry. It must be as durable as the entries, any server must answer for any log, and the targets are 100,000 appends/s on three servers of two cores and 15,000 SSE subscribers on one.

## Decisions

Only the chosen option was built in each of these; the others were rejected on reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where the protocol runs | A second event loop with an ordinary client. Routing, retries and exactly-once come with it. | Inside the primary: a second forwarding path to prove correct, and HTTP's system calls on the replication thread. Redirects: Node's `fetch` drops `Authorization` on them. |
| Producers | Properties. Sequence `n` expects the stored value `n - 1`, so only a first request or a conflict reads. | A table in the primary: one more replicated structure, with its own catch-up. |
| Waking readers | A subscription carries a condition and ends when that fails. The reader then reads to learn why. | An event per cause, which a failover could lose. The condition is tested again at each resubscription. |
| Expiry | Each request tests its own log, and an unseen log counts as accessed when the primary started. Timers and a late, slow scan only reclaim space. | Rebuilding the timers at failover, which is work per log. Replicating access times, which makes reads writes. |
| Fan-out | One subscription and one encoding per log. A reader whose socket is full leaves it, and resumes from its own position. | A subscription per reader: 15,000 copies through the binary protocol. |

The 250 core conformance tests passed on their first run. The problems were outside the suite:

- The stock Yjs provider closes the stream when it disconnects, which would end the document for everybody. It also reconnects with the same producer id at sequence 0, so its next edits would be dropped as duplicates. That close now ends the producer's epoch. Its awareness updates use the document's URL, and would have been stored in the document.
- Every page load is a new producer, so a document would have reached the 256 KiB limit on properties. Hence the eviction.
- The black-box check expected a duplicate's response to locate its entry. Only `If-Match` makes that possible, since a log stores one position per producer. The documentation was wrong, and now says so.
- The test machines allow 20,000 file descriptors, fewer than the default connection limit. Connections could have starved the storage, so the limit now follows the descriptor limit.
- Byte limits did not bound memory: 8 KiB of tiny headers, or one read of pipelined requests, decodes to thousands of objects. Both are now counted.

## Appends

[Earlier figures](earlier-figures.md#http) has the final figures. The target allows 60 microseconds of CPU per append. Profiles on an 8-vCPU VM, with the clients on loopback, gave this roofline:

| Microseconds per append | HTTP/1.1 | HTTP/2, 30 connections |
|---|---|---|
| HTTP thread, kernel | 21 | 2 to 3 |
| HTTP thread, Java | 15 | 9 to 11 |
| Replication and storage, three copies | 40, falling as batches grow | 25 to 30 |
| Generator | 30 | 6 |

Without pipelining, an HTTP/1.1 request costs one `recv` and one `send`, and nothing batches them across connections. About half of the `send` is the loopback device running the client's receive path. Even a free parser would leave HTTP/1.1 at the limit on that machine, and the generator's two cores stop at about 60,000 appends/s. So the target needs requests that share TCP segments.

| Change | Its own gain |
|---|---|
| [io_uring](epoll-or-io-uring.md) | None: 43,000/s against 45,000/s |
| One buffer per HTTP/1.1 response, and a list instead of a hash table for its headers | 3% of the HTTP thread at 35,000/s: 1.50, 1.57 and 1.27 cores against 1.59, 1.56 and 1.32 |
| A generator without Netty's response decoder | With the row above, 45,000/s became 56,000/s. Most of that is the generator. |
| HTTP/2 on Netty's frame listener | The HTTP thread fell from 36 to 17.5 microseconds. |
| Coalescing HTTP/2 frames, with arrays instead of pooled buffers | 17.4 and 17.5 became 14.5 and 13.4 microseconds. |
| A second event loop | None for HTTP/2: 125,000 and 116,000/s against 124,000 and 128,000/s |
| Netty without its object recycler | None: 68,000/s against 63,000 to 66,000/s, in one run |
| Netty with `sun.misc.Unsafe` | 11.9 and 13.6 microseconds against 14.5 and 13.4. Not adopted, since the JDK is removing it. |

Two options were rejected from the profiles. A path from the gateway to its own server without TCP saves a third of the 4 to 10% that the binary protocol's system calls take. Netty's usual HTTP/2 API makes a channel and a pipeline for each stream; it would have reused the HTTP/1.1 code, but the HTTP thread was already the largest cost. Instead `Exchange` has a subclass for each version, and the conformance suite runs on both.

Wrong guesses:

- The codec and the futures were expected to dominate HTTP/1.1. Decoding and encoding were about 5% each.
- The first HTTP/2 run was slower than HTTP/1.1, at 40,000/s with the servers half idle. Netty's HTTP/2 client cost more than the server. The generator now writes its own frames.
- With a cheap generator, 1,500 appends in flight gave 66,000/s and saturated nothing: four busy threads on two cores, on each of three servers in turn, are the likely cause of a round trip of 21 ms. The benchmark uses 3,600.

The same build gave 81,000 to 125,000/s within ten minutes on one VM, following the time that its host stole. CPU time per append was therefore the measure for single changes.

### What HTTP/2 broke

- SSE takes a write that does not complete at once for a slow reader, and moves that reader off the shared subscription. Every HTTP/2 write waits for the flush, so a chunk within the client's window counts as sent.
- One connection can start 1,000 reads at once, which found an older bug. A stalled SSE reader retained its page's entries and body beside the events that the budget counted, and an array of 1 MiB takes two G1 regions. A server with 256 MiB of heap ran out of memory.

## Fan-out: yielding

At 150,000 deliveries/s, the HTTP thread spent 77% of its time in `writev`. A page for every subscriber of a log was one task, so appends through that server waited for it. Sending to 32 readers per task lets the loop poll in between. Ranges over three machines, with 15,000 subscribers and a saturated thread:

| Load | Version | Append p99, ms | Delivery p50, ms | Delivery p99, ms |
|---|---|---|---|---|
| 1 log, 5 appends/s | One task | 252-452 | 255-317 | 660-712 |
| | Slices | 43-58 | 286-467 | 724-892 |
| 10 logs, 100 appends/s | One task | 734-919 | 226-318 | 868-1,097 |
| | Slices | 310-318 | 320-383 | 734-773 |

Slices raise the median delivery time of the overloaded log, and keep it from stalling every other request. They were kept.

## Fan-out: a second core

One log with 15,000 subscribers and 5 appends/s kept the HTTP thread at 98% of a core, 80% of it in the kernel. A third of that was waking the generator's threads. Three alternating runs each:

| Version | Delivery p50, ms | Delivery p99, ms |
|---|---|---|
| Netty's chunk encoder: three buffers and `writev` | 285, 350, 461 | 652, 650, 829 |
| One buffer and `send` | 284, 273, 374 | 588, 609, 799 |
| The same, on another VM | 336, 413, 340 | 690, 737, 660 |
| Two event loops, on that VM | 115, 100, 97 | 329, 330, 303 |

The gain is more than double, probably because two loops finish a page before the next append, so no subscriber waits for the previous round. The prototype bound two listeners with `SO_REUSEPORT`, which divided the limits and would have let two servers share a port unnoticed. Now one loop accepts, the limits are atomic counters, and the second loop starts at 1,024 connections. An idle or lightly loaded server thus has no second client, with its connections to every other server.

## When a tail is up to date

A tail marked every page as up to date, although flow control cuts a delivery within a batch: after one append of 300 entries of 1 KB, live readers were told so at entry 254. A delivery does not carry the log's last entry number, so the tail now reads the state before it publishes a page of 64 KiB or more. That costs such a page one round trip, shared by its readers; the effect on throughput was not measured. Smaller pages are assumed to end a batch, which can be wrong while the server has almost used up the subscription's credit.

Two options were rejected on reasoning. A read by each reader would multiply the cost by the fan-out, and a new field in deliveries would change the client protocol.

## A larger generator

HTTP/1.1 reached 70,000 to 74,000 appends/s with a generator that shared two cores. On 16 cores of the 32-vCPU machine, with `--set threads=6`, the same build reached the same rate, so the servers are the limit.
