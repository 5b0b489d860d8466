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

The third row is a real queue: a shard's [credit](flow-control.md) is at most half of `write-window`, or 1 MiB per round trip. `2684925` had no credit.

**Cost.** Each time that a server's rate halves in an overload, the latency can double, up to half the timeout. A round trip that grows gradually by over 750 ms within seconds still looks like a queue.

**Still open.** Besides that credit, an overload with a timeout of 1 s or less ends mostly as unknown, because requests time out before shedding begins.

**Tests.** `DistantClientScenarioTest` and `LoadShedderRoundTripTest`. Two of the former show the open cases, and are expected to fail.
