# The change feed

A consumer needs every change under a prefix, at a cost that follows the changes. A server without consumers must pay nothing. [docs/changes.md](../docs/changes.md) has the behavior.

## Derived from the storage

| Option | Verdict |
|---|---|
| A log of changes for each prefix | Rejected. It doubles every write, across shards. |
| A ring of recent names at each primary | Rejected. Every append pays for it, a failover loses it, and a consumer that falls behind must list everything. |
| A scan of the index for sequences above the cursor | Rejected. Its cost follows the number of logs, and the index has no names. |
| The memtables and runs, which already have sequences | Chosen. Nothing is added to a write, every replica can answer after a failover, and a cursor never expires. |

`ChangeSearch` walks the rows of a memtable backward from the newest, on the loop, until it reaches the cursor. An older cursor goes to a worker, which skips the runs and blocks whose highest sequence is not above it. The query reports the current state of each name that it finds, so changes coalesce and a repeated page is harmless.

A deleted name keeps its row, so the feed cannot miss a delete. If the storage ever forgets deleted names, a cursor below the highest forgotten sequence must get 410.

## The cursor

A position is a hash range and a sequence, not a shard number. After a split, both children continue the parent's sequence, so the client divides the range and needs no table of ancestors. A partition is a hash range too. Each position has the history mark of its shard, so a salvage or a restore gives 410 instead of a silent gap.

The positions are encoded by column and deflated: about 480 characters for 120 shards under load.

A feed without a cursor first fixes the sequence of every shard, and then lists. Otherwise a consumer could process a page, lose its cursor, and never hear that one of those logs was deleted before its second attempt. The point at which a scan continues never contains a name outside the prefix, because a token's holder can decode the cursor.

## Three kinds of request

| Mode | Purpose |
|---|---|
| Probe | Answers from memory, or says that a scan is needed. A poll probes all shards at once. |
| Scan | Reads the disk, in the queue of the listings. |
| Watch | Waits for the first commit under the prefix. Its position advances past commits under other prefixes, so a quiet prefix on a busy shard does not fall back to the disk. |

The HTTP API reserves memory for a page before it asks the shards, and shortens pages when half of its share is in use.

## Measurements

`gemlog bench append-only --rate 150000` with 50,000 active logs, on three servers of two cores and one shared disk. One run of 12 s each, so the saves' p99 is within the noise of that disk.

| Consumer | Save p99 | Lag p50, p99, max | Empty poll | Server cores |
|---|---|---|---|---|
| None | 19.5 ms | | | 3.79 |
| `--feed java` | 8.7 ms | 14, 29, 46 ms | 1.1 ms | 4.23 |
| `--feed http` | 9.9 ms | 21, 35, 54 ms | 2.8 ms | 3.98 |

`gemlog bench gemline --warmup 20 --duration 20 --set generator.readBackShare=0.002`, with 2 million logs on six servers of two cores, on a VM with 32 vCPUs. Three runs each. The cluster was overloaded with and without a consumer, so the runs say nothing about a consumer's effect on saves, and the lag misses its target of 100 ms.

| | No consumer | `--feed http` |
|---|---|---|
| Save p99, ms | 4,112, 3,949, 69 | 1,294, 4,981, 872 |
| Failed operations, thousands | 107, 319, 15 | 736, 207, 119 |
| Lag p50, ms | | 2,192, 2,091, 127 |
| Lag p99, s | | 13.3, 11.2, 10.8 |
| Empty poll after the load, p50 and max, ms | | 2.7 to 2.8, 8 to 12 |
| Listing of all logs, s | | 13.8, 18.0, 14.9 |
| Cursor, characters | | 895 to 908 |

The lag's p99 exceeds that of the saves by far, and its cause was not examined. One candidate: a range that has more changes than a probe returns needs a scan, and a consumer runs only four scans at a time. That one [is fixed](feed-lag-behind-scans.md).
