# Linearizable reads

## Problem

A primary that has been replaced may not know it. Its reads must not miss what its successor has acknowledged.

## Options

| Option | Cost per read | Assumption | Failover |
|---|---|---|---|
| Lease from the backups | None | Bounded clock drift, also across a suspended VM | The successor waits out the lease, even after a crash |
| A record per read | A round trip and a sync | None | Unchanged |
| Confirmation per shard | A round trip, and a message per shard and backup | None | Unchanged |
| Confirmation per peer connection | A round trip, and a message per peer | None | Unchanged |

We chose the last. Under the view rule the confirmation carries only a round number: if the backup knew of a later epoch for any shard, its marker would make the primary learn that first. At most one round is outstanding per peer, so reads batch by themselves under load.

A sole member has no backup to ask, and a salvage could replace it while it is cut off. Its reads ride on the round trip that raises its floor.

## Leases, measured

`read-lease` lets a confirmation cover the reads that follow it, and makes every new primary wait out the lease. The setup is that of [fan-out-or-chain.md](fan-out-or-chain.md), with a lease of 300 ms.

| Read latency, ms | Confirmed p50 | Lease p50 | Confirmed p99 | Lease p99 |
|---|---|---|---|---|
| `gemline` | 20.9 | 6.0 | 52 | 24 |
| `fleet` | 10.1 | 2.9 | 25 | 11 |

Saves did not change beyond the noise (p50 20.1 against 21.2 ms, and 10.8 against 10.0 ms), nor did server CPU. We expected a factor of two, for one round trip instead of two. It is 3.5, probably because a read often waits for the outstanding round before its own begins. Allowing several rounds in flight was not tried.

The lease was later [removed](K16-read-lease.md): it puts clock rates into a safety argument, and adds its length to every failover and handoff.

## What needs no confirmation

Conflicts and answers to retries were to be confirmed like reads. That leaves a gap: a conflict because the log is *shorter* than expected is not permanent, so a delayed original could succeed after its retry was reported as a conflict. Writing every outcome as a record closes the gap, makes the answer wait for a commit like any other, and costs a conflict one sync.

## Subscriptions

Only the primary serves them. A backup learns of a commit one hop later, and only if the primary sends a message for it at once: two more messages per append at low load. With subscriptions at the primary, commit points ride on the next record or the next heartbeat interval. The cost is that one log's fan-out is limited to one server.

## Fewer confirmations at low density

At `fleet` density nothing batches, and confirmations are 42% of all sends. A prototype started a round at most every 4 ms. In one run each, a server needed 0.33 cores instead of 0.39, and the read p50 rose from 0.2 to 2.4 ms. It was dropped: the gain comes from the five peers of that benchmark, and among 400 servers two reads in 4 ms rarely share a peer.

Two other designs were only calculated. Passing one request from backup to backup takes three messages instead of four, which is a tenth of the sends, and no longer shares a round among shards. Asking only one backup is unsafe, since the other may take over alone.
