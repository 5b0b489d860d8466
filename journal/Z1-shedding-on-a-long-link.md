# Z1: a distant client rejected its appends to an idle cluster

**Found by** two independent testers of the fixes (models).

**Symptom.** With a round trip of 300 ms, a Java client that went from 20 to 500 appends a second rejected over 90% as `BUFFER_FULL`, and did not recover.

**Cause.** `LoadShedder` only counted requests. It took those in flight for a backlog, and the caller's earlier rate for the server's capacity. A limit of 250 ms of results then lowered the rate, and the rate the limit, down to 8.

| Failed attempt | Why it failed |
|---|---|
| An interval of twice the shortest round trip | The round trip can grow (F12). |
| Twice the latency of the latest lone request | A busy client has no lone request. |
| Doubling the limit's time whenever the rate halves, with a decay | On a link of 600 ms, the decay outran the recovery of the rate. |
| Ending the limit whenever the rate halves | With a timeout of 2 s, most appends timed out before the limit returned. A third tester (a model) found that (FC3). |

**Fix.** The client measures the latency of every request. `RoundTripEstimator` counts gradual growth as queueing, and a step or a constant latency as the round trip. Unless the buffer is full, shedding begins only after a request has queued for three intervals, or has used three quarters of its timeout. If the rate halves under the limit, the limit is set to two of the current round trips, up to half the timeout, so a wrong estimate cannot sustain itself. It ends if one round trip exceeds that.

Rejected appends to one log on real processes, behind a proxy whose round trip grows from 100 ms; one run each:

| Load | `2684925` | `89f3e25` | Fixed |
|---|--:|--:|--:|
| 400 ms, from 100 to 4,000 a second; of 24,000 | 0 | 19,890 | 0 |
| 700 ms, from 50 to 2,000 a second; of 12,000 | 0 | 10,877 | 0 |
| 400 ms, 10 MB/s; of 25,000 | 0 | 22,361 | 18,578 |
| Then 1 MB/s; of 800 | 0 | 645 | 11 |

The third row was a real queue: a shard's [credit](flow-control.md) was at most half of `write-window`, or 1 MiB per round trip. `2684925` had no credit.

**Cost.** Each time that a server's rate halves in an overload, the latency can double, up to half the timeout. A round trip that grows gradually by over 750 ms within seconds still looks like a queue.

**Second fix.** The credit is meant to bound what the server holds, but also counted the bytes on the link. `WriteCredit` now adds the bytes that were acknowledged within one round trip. That is measured by pings, which pass the server's write queues: the latency of requests would let a queue raise its own limit. A round trip under 15 ms adds nothing; without that threshold, a local flood had three credits in flight.

**Third fix.** With a timeout of 1 s or less, requests timed out before shedding began. Each timeout freed credit for a write that was about to time out too, so most ended as unknown. After a sent write has timed out with others waiting, the queue now rejects those that have waited for a quarter of their timeout and have under 750 ms left. A write that was sent in time and still timed out also lowers the credit.

**Failed attempt.** Lowering the credit at every such timeout left 2,175 of 24,000 simulated appends successful instead of 16,327, with a round trip of 300 ms and a timeout of 500 ms.

Appends of 4 KB to one log on real processes, on four cores of a busy machine; one run each:

| Timeout; round trip; rate | `3182dba`: succeeded; unknown | Fixed: succeeded; unknown |
|---|--:|--:|
| 10 s; 400 ms; 2,500 a second | 6,227; 0 | 25,000; 0 |
| 500 ms; 100 ms; 4,000 | 2,174; 21,826 | 24,000; 0 |
| 500 ms; 100 ms; 30,000 | 1,238; 125,802 | 92,658; 5 |
| 1 s; no delay; 40,000 | 107,988; 11,993 | 119,035; 55 |

**Their cost.** One ping a second while a shard waits for credit. A primary that stalls can receive 16 credits from a distant client, and refuses what exceeds its memory. A write can be rejected 750 ms before its timeout.

**Tests.** `DistantClientScenarioTest` and `LoadShedderRoundTripTest`.
