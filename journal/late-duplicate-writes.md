# Late duplicates of the browser client's writes

## Problem

The client repeats a write on another server when its own is silent. The first attempt stays there, in a socket's buffer or in the gateway's Java client, and runs when that server returns. The code called such requests "safe to repeat". They were idempotent, which helps only until someone undoes them. An independent tester (a model) showed these with a pause, and all but the last also with a network cut:

| The call that resolved | Then | The late attempt |
|---|---|---|
| A first `append` | `delete` or `deletePrefix` | Its registration recreated the log, empty. |
| `discardSnapshot` | `putSnapshot` with that name and position | Deleted the acknowledged version |
| `putSnapshot` | `discardSnapshot` | Restored the version |
| `fence` | | Issued another epoch, and so fenced the only owner |
| `setQuota` | Another `setQuota` | Restored the first limits |

`setRetention` survived the pause, since the gateway checked its connection first, but not a request that a proxy held. The first row may explain the log that [once outlived a prefix deletion](histories-under-suspensions-and-splits.md); that is not proven.

## Options

| Option | Verdict |
|---|---|
| Discard a request whose connection has ended, as [for a proxy](AC1-proxy-repeats-delete.md) | Only for `revokeSubject`. A server that is cut off has already passed the request on, and sees no end. It would also add 1 ms to a first save. |
| A deadline in each request | Not built. The call would have to wait for that deadline before it resolves, and depend on clocks. |
| An id that the primary deduplicates | Not built. Its sessions belong to connections, so the protocol would change, and the controllers have none. |
| Report an unknown outcome while an attempt is unanswered | Only for the discard of an absent snapshot, which changes nothing that a condition could test. Elsewhere every failover would fail its calls. |
| A condition that is false once the write has been undone | Chosen. `delete`, `closeLog`, `trim`, `fork` and `deletePrefix` already had one. |

## The conditions

| Write | Condition | Cost |
|---|---|---|
| Registration | `Gemlog-Created-After`. The client assumes 0, and takes the true value from a 410. The append stores an entry, so a later delete raises it. | One round trip, only for a name that was deleted before. The Yjs provider already sent it for its document. |
| `putSnapshot`, `discardSnapshot`, `setRetention` | The property `gemlog-revision`, which every discard and every conditional change of the retention raises | One read, and one property of about 20 bytes |
| `fence` | The client names the epoch. Its claims rise, so no earlier one exceeds the result. | One round trip, which the gateway used to make |
| `setQuota` | The view index, which the controllers already tested for the gateway | One round trip, likewise |

Comparing the old value instead of a counter would let a late attempt through after A, B, A. The primary raises the revision itself on a discard, because a closed log takes no separate append, and the discard may come from any interface. A put does not raise it, so concurrent puts do not conflict. A backup omits it: at first it did not, and `backup verify` then reported a discarded snapshot as a differing property.

The revision has a route of its own, since a writer may lack `read`. Guessing 0, as the registration does, would upload every Yjs snapshot twice once a log has a retention.

## What remains

- A late `revokeSubject` revokes at the leader's clock. It needs a condition in the controllers' command.
- A log without entries has the `createdAfter` of its successor, so no condition tells them apart.
- The gateway creates an awareness log before it tests the registration. That log has a TTL.
- The client of 0.2.0 sends no condition with its registration.
- A write whose response was lost can take effect twice before its call resolves.

`client-late-duplicates.test.ts` holds each first attempt in a proxy, and delivers it on a live connection after the write has been undone.

## Since then

[Write ids](write-ids.md) have replaced these conditions in the client, and closed the last four gaps. The headers remain part of the HTTP API.
