# Catch-up

## Problem

A returning server must copy only what it lacks, resume after either end fails, and finish on shards that are never quiet.

## Options

| Option | Why not |
|---|---|
| Replay the source's write-ahead log, with a state transfer when that is too short | Two mechanisms, and the second, which matters most, runs least often |
| Exchange the last entry number of every log | 15,000 to 2 million digests for an absence of one second, and trims and deletes need a rule of their own |
| Copy whole files | Runs mix all shards, and it copies what the learner has |
| Keep the shard sequence with every stored change, and send those above the learner's commit sequence | Chosen |

The learner pulls. That puts the rate limit and the bound on concurrent shards where the cost is, and leaves the source without state, so any member can continue a transfer that another began.

## Epoch history

The first sketch kept each shard's list of epochs, to find where a returning replica diverges. It grows without bound, and must be transferred and checkpointed. A stream that starts at the primary's commit position makes it unnecessary: the follower either holds that position or needs a transfer, and after it epochs are compared record by record.

Discarding the whole uncommitted suffix on rejoin would be simpler still, and wrong: the suffix can hold acknowledged records whose commit the replica never heard of.

## Old disks

A disk that returns rolled back was to be wiped. Its committed records are still a correct prefix, so it only loses its standing in cold recovery, and catches up from where it is.
