# One memory budget

## Problem

Each queue and cache had a limit of its own, and none knew the heap. With `-XX:MaxRAM=512m` and eight writers of entries up to 1 MB, all three servers of 2684925 ran out of heap after 83 MiB of appends. Several limits were counts, which large fields defeated, and only a primary's own writes were limited at all.

## Decisions

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| One pool or shares | Fixed shares, each with a reserve for small requests | One pool uses memory better, but subscriptions could then starve replication, and caches would need eviction on demand. |
| A follower without memory | It discards records, and repeats its acknowledgment when they fit. That needs no new message, and an old primary restarts the stream after 2 s. | Pausing the link deadlocks: the commits that free the records, and the views that release held messages, arrive on it. A quota per primary needs 10 MiB for every peer. |
| Copies of a backlog | The log's batch references records beyond 2 MiB, and both it and the checkpoint are streamed to their files. | Charging each record three times leaves room for two of the largest. |
| Large blocks | The cursors of a merge or query share one array, and read a block again when it is their turn. A read that meets a large block starts over in a short queue. | A merge of 16 runs held 16 blocks of up to 10 MiB. Splitting changes over blocks changes the format. |
| Client buffers | Reads wait, stalled clients are disconnected, and a large frame that does not fit is refused. | Disconnecting the largest holder aborts each upload just before its end. |
| The heap | JVM options alone: 60% of the memory, a third of the current heap young. | Computing `-Xms` and `-Xmn` in the launcher needs two implementations, and a pre-touched heap breaks the limit for an idle server. |

Two followers can each be full of records that wait for the other. The removal of a stalled backup resolves that after `sole-stall-timeout`.

## Measurements

All ran on a 32-vCPU VM with a load average of 30 to 60 from other work.

| Load, with `-XX:MaxRAM=512m`, one run each | Result |
|---|---|
| Six servers, 16 writers of 50 KB to 10 MiB with reads, one server killed and restarted, 25 s | 975 MiB stored without an error. Peak resident size 422 to 476 MiB. Up to two full collections per server. Small appends beside it had a p50 of 112 ms, and at most 1.5 s. |
| HTTP uploads, reads and events of 10 MiB through one server | Peak resident size 562 MiB |
| The same with `MALLOC_MMAP_THRESHOLD_` of 1 MiB | 493 MiB |

`append-only` at 50,000/s with `cluster.heapMib=2048` ran alternately. For 2684925 that means a pre-touched heap and tuned sizes. The new build includes many unrelated changes, so this does not isolate the budget's cost.

| Build | p50, ms | p99, ms | Server cores |
|---|---|---|---|
| 2684925 | 2.8, 3.2, 4.2 | 26, 22, 28 | 2.60, 2.62, 2.42 |
| Sizing itself | 2.2, 2.7, 2.9 | 12, 32, 18 | 2.86, 2.64, 2.65 |

## Wrong guesses

- **Waiting is always kinder than refusing.** Two hundred clients that asked for 10 MiB and did not read took turns at the buffers, two a second, so an honest reader would have waited 100 s. The wait now ends at `client-stall-timeout`.
- **Admission bounds the account.** The simulator's audit found 2.6 MiB charged against a limit of 2 MiB. A commit copies a record to the memtable while the last checkpoint still references it, and cannot be refused. Charging twice at admission would halve the capacity, so the audit allows twice the limit.
- **The heap is the whole problem.** glibc raised its mmap threshold after the first freed socket buffer, and then kept such buffers.
- **Only requests need limits.** A client can send any message type, and a server decodes it before refusing it. A listing result of 14 MB holds seven million names.

## The young generation

A third of the heap as the young generation was [reverted](witnesses.md#cost-of-a-failover) to a fixed 64 MiB. With it, `gemline` at 100,000 appends/s used 5% less CPU than the release, but its p99 was 19 and 24 ms against 16 ms in the two quiet pairs of runs.

## Index merges

A merge of index files is not charged. With one shard, a heap of 1 GiB, the index at its capacity of 2.59 million logs and three writers of 100 KB entries, five erasures merged it without exhausting the heap. The other shares were not full. No change was made.
