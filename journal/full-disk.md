# A full disk

## Problem

At `disk-reserve`, the next flush stopped the server. Replicas fill at the same rate, so all servers stopped. A delete needs a flush and a rewrite, and neither could use the reserve, so nothing was ever freed.

## Room for a rewrite

A run can have 8 GiB, and the reserve has 256 MiB.

| Option | Verdict |
|---|---|
| Let rewrites use the reserve | Not enough for a large run that is mostly live |
| Rewrite in place, by sections or by punching holes | Needs a new format or native calls. Not built |
| Count the largest run as reserved, and limit merges to an eighth of the headroom | Chosen. In `FullDiskTest`, an 8 MiB disk held 7.3 MiB of runs, the largest of 444 KiB |

Files that are being written or deleted count as free, or every rewrite near the limit would refuse appends.

Two failures in that test:

- The next rewrite started before the previous input was deleted, and the failed write stopped the node. I first blamed the sampling of obsolete data, which was too coarse for 1% but was not the cause. A compaction now ends with its deletions, and a merge that runs out of space is abandoned.
- A restart moved the disk just above the limit, so a delete of 10% of each run fell under the usual threshold of 25% and freed nothing. The low threshold now applies before the disk is full.

## One full server

| Option | Verdict |
|---|---|
| Always refuse appends | One small disk would block its shards in a fleet with spare room |
| Always remove the server | On three servers that fill evenly, the first is removed, misses the deletes, and has no room to catch up |
| Remove it if three peers have room, or if it is too full to process deletes | Chosen. It reuses the quarantine of slow disks |

The refusal is final. A client sends a shard's writes in order, so an append that it retried would hold up its own delete until the timeout. Only the first 2 s are retried, which covers a removal.

A preallocated file that is deleted at need would survive another process filling the disk. It was not built, because Java would have to write all of it at every format.
