# Forks

The Durable Streams protocol defines a fork as a new stream with the source's offsets up to a position. [docs/forks.md](../docs/forks.md) has the behavior.

## A copy, staged under its own name

The target hashes to another shard than the source.

| Option | Verdict |
|---|---|
| Share the source's entries, with a reference count | Rejected. Every read of a fork would cross shards, and a trim, a delete or an erasure of the source would have to wait for its forks. |
| One record | Atomic at no cost, but a record has a size limit. Used when the fork fits one page. |
| Copy into a hidden name, and publish a pointer | Rejected. Every request would resolve the pointer for as long as the log exists. |
| Copy under the target's name, hidden by a property | Chosen. Publishing removes the property, and the log is then like any other. |

`ForkWrite` in the client does the copy with ordinary reads, so the servers have no new task, and flow control, quotas and failover apply as they are. The primary hides a log with `gemlog-staged` in `SealedLogs.getLogState`, which reads, listings, subscriptions and the change feed share.

The property's value [identifies the source and the last copied entry](content-identified-by-crc.md), and each page is conditional on it. So the staging has no owner: a repeated or concurrent call that copies the same entries continues it, and any other call conflicts. With a random owner, a retry after a crashed HTTP server would have to wait for a lease, or start again with used numbers.

A staged log does not block other writers, because a client that disappears would then lock the name. [A write that creates the name](unfinished-forks.md) discards it. Its numbers stay used: no client has seen them, but the storage relies on the numbers of a name never decreasing.

## Numbers

The protocol requires the source's offsets, and Gemlog never reuses a name's numbers. Both hold only if a fork onto a name that has used those numbers is refused. None of the suite's 82 fork tests needs that case: they recreate deleted sources as plain streams.

## The protocol's soft delete

The suite expects 410 for a deleted source while it has forks, and its release after the last one. A copy needs none of this, so it is only a reservation of the name, in the HTTP layer (`ForkLinks`).

A reference count would need a transaction across shards, and a lost decrement would reserve a name forever. Instead the source [lists its forks](fork-reservations.md), and each fork names its source. A link counts only if both sides have it, and it is verified whenever the reserved name is requested. A stale link therefore reserves nothing, and an expired fork needs no cleanup. A delete of a log without links is still one write, conditional on the absence of `gemlog-fork-linked`.

## Checks

`ForkUser` forks, interrupts, repeats and competes in the simulator and in `gemlog verify`, and compares each visible fork with its model. `ForkScenarioTest` has the single cases, and `testing/web` runs the suite's fork tests over HTTP/1.1 and HTTP/2.
