# Testing a token where the work happens

## Problem

The gateway tested a token once, and the primaries trusted it. A [lease](revocation-at-a-paused-server.md) covered a paused server, but not [a long request](request-outlives-its-token.md), and not [a suspended or cut-off one](revoked-token-at-an-isolated-server.md).

## Decision

| Work | Test |
|---|---|
| A complete body | The gateway tests the token again. |
| A write | It carries the subject, `iat` and a deadline. The primary tests them after it has looked for a receipt, so a retry still learns its outcome. |
| The result of a read | `Exchange` tests the token after the read, so it was valid when the data was read. Every route gets that through `await`. |
| A gateway that has missed a revocation | Each primary announces, on the connection that carries its results, which view has the latest rules. The gateway's lease is suspended until it has that view. No clock is involved. |
| A suspended machine | A step of the wall clock ahead of the monotonic one ends the lease for 2 to 3 s, in which the cluster's clock is read again. |

| Rejected | Why |
|---|---|
| A subject in each read | Readers of many subjects share one read and one subscription. |
| Announcing an index at once | A healthy gateway often gets a view after some primary, and would end all live reads at each change of a quota. The announcement waits 1.5 s, which is within the 3 s of a revocation that lacks a confirmation. |
| Only cancelling a gateway's waiting writes | One may already be in a socket's buffer. |
| No grace for uploads | A large upload on a slow link could never finish with short tokens. The grace is the time that its size may take, and covers only `append`, so padding a `DELETE` gains nothing. |
| Leases only from the controllers | All secure traffic would stop during their outage. |

## Costs

With credentials, an HTTP write has 18 bytes more and its subject, and the primary looks up one rule. Each page reads the clocks a few times. Neither was measured. A download now ends with its token. A server whose wall clock steps ahead by over 1 s delays tokens for up to 3 s.

## What remains

A shard's members that are cut off together cannot know of a revocation, so it reports no success. The reproduction script of that cut treats exit status 4 as a failure of its harness. A copy that accepts it, and still rejects an append after a reported success, passes; the token works until the cut heals. If both clocks of a suspended machine stand still, the gateway learns of a revocation as above, but for up to 2 s it can serve reads to a token that expired meanwhile.
