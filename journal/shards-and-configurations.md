# Shards, and how configurations change

## Problem

A dead server holds replicas of 15,000 logs, and all need a new configuration within a fraction of a second. An idle log must cost next to nothing.

## Unit of replication

| Option | Compare-and-sets per death | State per idle log | Routing table of a client |
|---|---|---|---|
| A configuration per log | 15,000 | A stream, an epoch and a commit point on three servers, and a row in the configuration log | 2 million rows, or a lookup per log |
| Hash ranges (16,384 for 400 servers) | About 120 | One index slot | 16,384 rows |

We chose hash ranges. Creating a log then needs no controller, which is what keeps the configuration log off the data path. The costs: the shard count is fixed, one hot log cannot move without its neighbors, and listing by prefix asks every shard.

## Threads

One event loop per server owns all shards. Several loops would each need their own peer connections and write-ahead log, or hand-offs between threads, and would divide the batches that make group commit cheap. A server has 2 cores in every target, and the second is taken by the write-ahead log and flushes. A larger machine runs several servers.

## The configuration log

A Raft group of separate processes ([raft-on-the-event-loop.md](raft-on-the-event-loop.md)). Embedding it in the data servers would tie its latency to theirs exactly when one of them is failing.

**Proposals have no reply.** The first sketch had replies, and a no-op compare-and-set to settle a proposal whose reply was lost. A rejection is not final either: a delayed copy can pass validation later. Making a member's invalid proposal raise the version removes both cases. The proposer resends until its view shows a higher version, and because nothing comes back, any peer can relay the proposal.

**The view rule replaced per-message epoch handling.** A message from a later epoch than the receiver knows needs a special case in every handler. Holding a connection's messages until the view has caught up needs one, in `PeerLink`. Pushing the delta itself in-band was rejected by calculation: forming a 400-server cluster would send 0.5 MB over each of 12,800 links.

**Every backup proposes a takeover.** Ranking the backups and delaying the second would halve the proposals, but adds a timeout to the case where the first is dead too. The compare-and-set already picks one.

## Wrong guesses

- A change of targets first left the version alone. A learner could then acknowledge, stop being a target, drop its data, become a target again, and be added by a delayed proposal. Target changes now raise the version, and a primary forgets its learners' acknowledgments at each version.
- A member with an undecided proposal to continue alone was capped at the *sequence* of its proposed floor. The model found a schedule in which it truncates and acknowledges a later epoch's record at that sequence ([shard-model.md](shard-model.md)). The cap now holds only while the replica still has that position.
- Salvage sealed every shard that had two members. The simulator showed that this hides acknowledged entries after the loss of one disk, in 32 of 1,000 seeds. It now reopens when a member with a trusted disk takes part.
