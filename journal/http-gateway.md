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

## Appends: a miss

[performance.md](../docs/performance.md#http) has the figures. The first guess was that the codec and the futures would dominate. In two CPU profiles at about 47,000 appends/s, system calls were 55 to 60% of the HTTP thread, and the response's `send` alone 42 to 47%; about half of that is the loopback device running the client's receive path. Decoding and encoding were about 5% each. A custom parser could therefore gain about a tenth, and was not written. Without pipelining, a request costs one `recv` and one `send`, and nothing batches them across connections.

The second wrong guess was that more connections would help: 6,000 gave 38,000 to 55,000/s, like 1,500. The generator's two threads were at 77 to 90% of the two cores that they shared with the controllers, while the servers used 3.3 to 4.1 of 6. With one core per server and five for the generator, the servers were saturated at 39,000 to 49,000/s. `wrk`, a cheaper client, reached 81,000/s at best with the servers at 4.3 cores. Six cores might thus do 80,000 to 110,000/s, but that is an extrapolation: no quiet machine with more than eight cores was available. On a 32-core machine at a load average of 34 to 50, one run gave 23,000/s.

Not tried: HTTP/2, which would batch the system calls of one client, and io_uring.

## Fan-out: yielding

At 150,000 deliveries/s, the HTTP thread spent 77% of its time in `writev`. A page for every subscriber of a log was one task, so appends through that server waited for it. Sending to 32 readers per task lets the loop poll in between. Ranges over three machines, with 15,000 subscribers and a saturated thread:

| Load | Version | Append p99, ms | Delivery p50, ms | Delivery p99, ms |
|---|---|---|---|---|
| 1 log, 5 appends/s | One task | 252-452 | 255-317 | 660-712 |
| | Slices | 43-58 | 286-467 | 724-892 |
| 10 logs, 100 appends/s | One task | 734-919 | 226-318 | 868-1,097 |
| | Slices | 310-318 | 320-383 | 734-773 |

Slices raise the median delivery time of the overloaded log, and keep it from stalling every other request. They were kept.
