# Keeping a running client out of another history

## Problem

After a cluster was recreated under its `cluster-id`, or all disks were restored, a subscriber joined both histories and a stale `appendIf` succeeded.

## Options

| Evidence | Outcome |
|---|---|
| A random bootstrap id | Kept. It covers a recreated cluster only. |
| A lower view index | Rejected: a lagging server has one too, and a restored cluster soon passes the old index. |
| Another process id for an incarnation that the client knows | Kept. It was the first design, and missed the usual case: snapshots of running machines, with no restart since. |
| A disk position that the client saw | Rejected: one rolled back disk is tolerated, and must not fail clients. |
| A random id for each leader's term | Rejected: publishing it would raise the view index before the leader knows whether its log is behind the servers. |
| The shard position in every response | Kept. First rejected, since it changes the hottest messages. |
| The timestamp and checksum of the last entry seen | Rejected: an acknowledgment, a conflict and a read of the state contain no entry, a trim removes it, and each failover would read one entry for every subscription. |
| A registration at a decision count that the client's view has passed | Kept, to keep one view from joining two histories. |

The decision count was at first the only evidence of a restore. It reached a client after up to 3.3 s, through a fetch in place of every fifth ping, and a server remembers eight starts. A younger copy of the disks, or more restarts, went unnoticed. The fetch is gone.

A position alone is not enough, since a restored cluster reuses epochs and sequences. Each recovery therefore begins a branch with a random id, and records the tail that it inherited. A response grows by 3 to about 12 bytes. The server makes the comparison, because the client's view may be stale, or ahead of the restored one. The requirement applies to one request, so a connection needs no table of shards. It names that request: the first version applied to the next one, which was another if a token had denied the first. A branch that is too old to be listed fails the request: an error is safe.

The client checks the server's `Hello`, before it sends anything, so a write is rejected instead of unknown. It treats an unregistered server as down.

A delayed `Hello` can come from a process whose successor the client already knows. A contradiction is therefore final only if the view has not advanced since the connection was opened.

## Limits

A request that contains only an entry number is identical in both histories, so no server can refuse it. That covers clients of version 1, numbers that an application has stored, and HTTP offsets. An offset could include a checksum of the preceding entry, but a position would then change its offset when that entry is trimmed, and every read and conditional append would read one more entry.

A restore of the processes' memory together with their disks involves no recovery, and is outside the fault model.
