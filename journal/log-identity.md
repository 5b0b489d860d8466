# The identity of a log in offsets and cursors

## Problem

A position was an entry number, and a number says neither which log nor which history it came from. An independent tester (a model) showed each of these on a running cluster:

- An offset of a deleted log read the recreated one as its continuation, and its `If-Match` appended there. The carry of an SSE offset put bytes of the deleted log in front of the new one.
- After a restore of all disks, an `If-Match` with an offset that the server had issued succeeded after a different entry.
- A subscriber at the end of a log never learned of its delete. An open Yjs tab showed `saved`, and one keystroke stored the whole deleted document again.
- After the restore of a backup, a stored plain number skipped entries.

## What identifies a log

A log has `createdAfter`, the last entry number of its deleted predecessor.

| Where to store it | Outcome |
|---|---|
| A property that the primary adds to the first append | Rejected. It needs no storage change, but clients could see and overwrite it, and each distinct value makes a shared summary of its own, which is over 100 bytes. |
| Derived on each replica, when an append follows a delete | Rejected. For a log that an earlier release recreated, a replica with a checkpoint would say 0, and one that replays the delete would not. |
| A separate record that creates the log, before the append | Rejected. A failover between the two leaves an empty log, at which the retry of a `PUT` conflicts. |
| A field of the state, which the delete stores and appends keep | Kept. A trim that makes the delete obsolete repeats the state, so catch-up and compaction need no change. A name that an earlier release or an accepted loss has deleted gets a second delete record before it is recreated. |

In the index it is one spare bit while it equals the first entry number less one. Only a recreated log that has also been trimmed takes a map entry, charged as 88 bytes.

A cursor does not need the number itself. Entry numbers are never reused, so a position above `createdAfter` belongs to the current log, and one below it does not. Only the position at `createdAfter` is ambiguous: it ends the old log and starts the new one. The offset of a start therefore has the suffix `_n`, and all others keep their format. That has two more benefits: the offsets of earlier releases stay valid wherever they are provably right, and the receipts, from which a retry is answered, need no further field. The price is that the retry of an append without entries to an empty recreated log gets the offset without `_n`, which is then refused.

A log without any entry has the `createdAfter` of its successor. A delete that consumed a number would separate them, but break dense numbering. Nothing of such a log can be joined to the next, so it is a stated limit.

## Subscriptions

A subscription with an entry to receive is bound by that entry. One without gets the log's `createdAfter` in a message, which it presents after a failover. That answer is a read and is confirmed like one: a deposed primary would bind a new subscriber to a log that was already deleted, and the subscriber would get a false `DeletedException`. The test is `createdAfter > bound` and not inequality, so that a lagging backup passes the predecessor's delete.

## What identifies a history

| Evidence in the offset | Outcome |
|---|---|
| The whole `HistoryMark` | Rejected. The server could test it without a read, but the offset of one position would change with every write to the shard. Clients compare offsets, and so does the conformance suite. |
| A checksum or timestamp of the previous entry | [Rejected before](replaced-history.md). The browser client did compare timestamps on each new connection, which this replaces. |
| The branch alone | Kept. It changes only at a recovery. |

With another branch, the primary must show that the cursor's entry is at or before the inherited tail. An unchanged log needs no read. Otherwise the first change after the tail tells where the log then ended. A write cannot wait for that search, so its condition names the branch, and the gateway verifies the cursor after the conflict.

The first design stopped there, and would have refused a consumer that reads, loses the cluster to a restart, trims up to its offset and reads on: a compaction may drop trimmed appends, so the first remaining change proves nothing. A bisection now looks for an inherited change that reaches the cursor. Once the compaction has run, the two histories have identical disks, and the cursor is refused.

An offset of an earlier release names no branch. Accepting it in any branch would leave it unprotected, and taking it for the first would refuse it in every cluster that had ever restarted. The lineage therefore remembers the branch at which it was last decoded from version 2. On real clusters of 0.1.0 and 0.2.0 with two restarts each, old offsets read and appended after the upgrade, and got 410 after a delete and after a restore of the disks.

## Yjs

The provider used to repair a deletion: it checked its log and those of related documents, and stored them again. That is deleted. Every append now names the `createdAfter` of the first page, so the primary refuses it atomically, including the empty append that registers the producer and would have recreated the log. The value belongs to the `Y.Doc` and not to the provider, since frameworks replace a provider without the user's intent.

## Plain numbers after a restore

The restored cluster cannot tell a stored number from a new one, so it refuses both until an operator confirms that cursors were reset. Refusing only numbers above a log's restored end would need a search for each read, and still refuse the new history. The server refuses a client of protocol 2 without `clusterId` in the handshake, because such a client adopts the first id that it sees, and its later connections look configured. A field in `Hello` could exempt tools that store no number, but an earlier server could then not decode it to explain its own refusal. Current clients therefore test the view themselves.

## Event ids of 0.1.0

Such an id has no carry, and equals the offset of a plain read, whose reader still needs the LF after a CR. Reading the carry for every `Last-Event-ID` fixed the doubled line break, and contradicted an existing test: an `EventSource` that starts at a plain offset and reconnects before any data sends that offset as its id. The id counts as text only if it differs from the `offset` parameter. For an old `offset=` there is no such evidence.
