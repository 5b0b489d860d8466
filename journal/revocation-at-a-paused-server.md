# A paused server accepted a revoked token

## Problem

An independent tester (a model) paused a server, revoked a subject, deleted its prefix, and sent requests with the revoked token to the paused server. When that resumed, its HTTP loop read them 2 to 30 ms before its data loop had applied the new view. They created logs in 6 of 6 trials, and read an entry from after the revocation in 3 of 3. The primaries trust a gateway, so nothing tested the token again.

## Options

| Option | Verdict |
|---|---|
| The gateway sends the subject or the index of its rules, and the primary tests them | Needs no clock, but changes every request and the client's retries. A deposed primary has old rules too, so the test would have to follow the commit. Not built. |
| After a pause, wait a fixed time | Proves nothing on a busy machine, and misses a server that was cut off. Not built. |
| Accept tokens only while the leader responds | Stops all secure traffic while the controllers are down. |
| **A lease of 3 s, renewed by the pings that already read the clocks** (chosen) | No new message. Each answer has its sender's view index. |

An answer counts from its ping, since it may itself have waited in the socket, and only once the view has reached its index. Peers renew the lease too. They restore an expired one only while there is no leader, because two servers may resume together. Quiet servers ping their peers every 2 s, so the lease cannot be shorter. A revocation that some server has not confirmed therefore returns after 3 s instead of 2.

Without the lease, HTTP requests wait instead of getting 503, since the stock clients repeat nothing. Live reads end before their next page, and Java clients are disconnected and retry. Monitoring still works.

## Results

Four servers and three controllers with TLS, on a busy machine.

| Trial | Result |
|---|---|
| The tester's writes and reads, three pauses each | All 21 got 401 |
| SSE, a long-poll and a change feed that were open during the pause, three times | None delivered the later entry. A subscriber with another token did. |
| All controllers paused for 12 s, with a read every 50 ms | No error; the longest took 17 ms |
| Then the other servers too | `/metrics` answered, and a read got 503 after 10 s |

The cost with credentials is one reading of the clock for each request and each page of a live read. It was not measured.

## What remained

Writes in flight, servers that were cut off together, presence and suspended machines. [Tests at the primaries](token-checks-at-the-work.md) later covered those.

**Tests.** `ViewLeaseTest`, `TenantAcceptanceTest`, `NodeTrustTest`.
