# Grants, revocation, quotas and deleting a prefix

## Problem

An independent tester (a model) built a multi-tenant backend. A token for `docs/7` read `docs/70`, held 55 names, and could be revoked only with its key. One editor's token created logs until no tenant could. Removing a tenant was a listing and a loop, which raced with the tenant's writers.

## Where the rules live

| Option | Verdict |
|---|---|
| A table of its own at the controllers, which servers fetch | A new primary may lack a rule that its predecessor had, so a deletion needs a second fence. A forced recovery loses the table |
| A system log | Authorization would depend on one shard's availability |
| In the view | Chosen. The view rule orders a rule before every later configuration, peers relay it, and the servers' view files outlive the controllers' disks. Clients get their deltas without it |

The table is immutable and has 1,024 buckets, which are the unit of a delta. That needs no tombstones, lets the HTTP loops read it without a lock, and makes the leader's copy for each decision free. A sorted index of prefixes would be rebuilt on the event loop at each change, so a lookup instead hashes the name once and probes each distinct prefix length.

## Counting bytes

The index has 64 bytes for a log, and no size.

| Option | Verdict |
|---|---|
| A size in every index slot | Costs the logs that have no quota, and a trim still needs the sizes of the entries |
| Replicated counters for each shard and quota | A new quota, a trim and a split each still need a scan, and an error stays for ever |
| Count growth, and rescan the shard for what was freed | A tenant that has cleaned up waits for a scan of everybody's data |
| A size for each log under a quota, at its primary only | Chosen. Deletes are exact at once, a trim rereads one log, and a failover or a split simply measures again |

Sizes change when a record is appended, not when it commits: a pipeline could otherwise pass a limit by a whole write window. A measurement counts through one sequence, and corrects a row by its difference to the row's value at that sequence, so it needs no pause.

A query without a quota uses the same path, through a quota without limits that expires. A paged query through the client would have been a second implementation, and would read the tenant's data again at each poll.

## One limit over many servers

| Option | Verdict |
|---|---|
| An equal share for each shard | A limit of 100 logs is below one for each shard, and one hot log needs the whole rate |
| Escrow: a server waits for a grant | Exact, but a waiting write blocks its client's queue for the shard, and a gateway's client carries every tenant. Saves would also depend on the controllers |
| Extrapolate local growth by the number of servers | Refuses below the limit |
| The last total plus local growth, reported sooner near the limit | Chosen |

The leader keys usage by hash range, not by server. With sums per server, a failover lowered the total until the successor had measured, which opens a full quota by a third on three servers. A new leader's totals are lower bounds until every range has reported. The rate is one leaky bucket at the leader, with unlimited debt.

## A refusal must not cost the neighbors

After a final refusal, the primary used to refuse the client's later writes as out of order, and the client drained and repeated them. Through a shared gateway, a tenant at its limit would have cost every other tenant a round trip for each refusal. A record with a receipt avoids that, but replicates the flood, and a retry would read it as a conflict. Instead the connection remembers its last refused write for each shard, and lets the successors pass. 500 refused and 500 accepted writes, interleaved, take exactly 1,000 attempts.

## Deleting a prefix

A loop in the client needs a lock that outlives a crashed client, and of two such clients one unlocks while the other still deletes. So the primaries sweep, and the leader removes the rule when every hash range has finished. The request is a compare-and-set on the view index, since an administration client sends it to every controller, and a paused one could act on it after the caller has created new logs.

## Revocation

`iat` has whole seconds, so a revocation covers the rest of its second, and the command waits that out. Every change of a rule makes all open connections check their token again. The first version did that through the cache of verified tokens, which 50,000 tabs would overflow; it now computes a signature only if the keys have changed.

An exact grant permits the unconfirmed logs of its log except `append`, which would have let one document's token create 2^64 names.

The limit of a token rose only to 7,000 bytes. Common proxies refuse a header above 8 KiB, and incomplete headers are bounded by the number of connections, not charged. Lists with a common `base` hold more names instead.

## Measurements

Three servers with two partitions each and one controller ran with TLS on one machine, whose 32 cores had a load average of 170 from other work. So the times are upper bounds. One Node.js process created logs through all servers over HTTP/2, with 300 requests in flight, about 3,000 a second.

| Trial | Result |
|---|---|
| 20,000 creations under `maxLogs=10000`, three times | 10,108, 10,001 and 10,004 logs, and `usage` agreed exactly |
| 40,000 more creations | All refused. Another tenant's 106 creations all succeeded |
| 20,000 more, with SIGKILL of a server after 0.3 s | No new log. 25 requests got 504 |
| The first `usage` of 100,000 logs | 4.3 s |
| Deleting that prefix | 2.5 s |

The cost for a log without rules was not measured. It is a test of an empty table, or one hash of the name.
