# Listing

## Problem

Runs are sorted by name hash, so every listing scanned every name ever used. Scans occupied the read threads and the connection's read slots, continued after their client had given up, and had to fit in one result.

## Options

| Option | Verdict |
|---|---|
| Bounded scans with a cursor in hash order | Paged, but unsorted, and a rare prefix still costs all names |
| A sorted name table in each run | Proportional from the first listing. But it changes the format, and every flush and merge sorts names, also where nobody lists. Not built |
| Sorted names in memory, from the first listing of a shard | Chosen. Until then it costs a commit one null check, and deleted names take no room |

When the cache is too small, evicting whole shards would make every page rescan all of them, since a listing visits them in a cycle. Each shard keeps the interval after its latest request instead.

## Measurements

Three servers and 120 shards on a shared 32-core machine at a load average of about 40, one cluster per version. It held 2 million deleted names and one log, and then 450,000 more logs.

| Measure | 2684925 | With the cache |
|---|---|---|
| 100 concurrent listings, first time | None succeeds in 11 s | All in 2.5 s |
| The same, repeated twice | Not run | 73 and 55 ms |
| Slowest read meanwhile | 8.8 s | 38, 17 and 12 ms |
| All 450,000 names over HTTP | 400 | 1.4 and 1.1 s |
| 11 names by prefix over HTTP | 471 and 137 ms | 7 and 17 ms |

## What failed

A server of protocol version 1 ignores the sorted cursor. The client at first kept the names before that cursor, so every page was the first and an HTTP listing never ended.
