# Thousands of cold opens a second

## Problem

In `cold-morning`, even the median open timed out. A read sought in every run back to its first entry, with two file reads in each. Merges waited for flushes, so a server began with 126 runs. The target was two disk reads for a small document, and 10,000 opens/s at a p99 of 50 ms.

## Finding the runs

Only the last option was built.

| Option | Assessment |
|---|---|
| Bloom filters in memory | 10 bits for each run that holds a log: 17 of an idle log's 64 bytes here |
| Filters in the cached directories | On a cache miss, still a read in every run |
| **Each change has the sequence of the one before** | Runs cover consecutive sequences, so this selects the next run exactly, and takes no memory |

The sequence is only an upper bound. That covers runs of format 1 and repaired changes, which store their own sequence less one.

No lookup helps a document that really is in 14 runs. Leveled merges would, for [2.3 times the writes](sorted-runs-and-index.md#against-rocksdb) under every load. Instead, each run counts the reads that came to it from a newer one, and runs are merged once those seeks have cost as much as the merge. The saturated test disk suggests 40 KB of merging per seek; the constant is 64 KiB.

## Each change's own gain

`ColdOpenBenchmark` on two cores of an 8-vCPU AMD EPYC VM, with 200,000 documents of 10 KiB. Each cell is the last three seconds of one run: opens/s, file reads per open, and KB allocated per open. The last row used 32 KiB per seek.

| Change | Written in 2 sessions | Written in 20 |
|---|---|---|
| None | 3,900 to 4,400; 13.7; 128 | 1,500 to 1,600; 36.3; 281 |
| Previous sequences, with the [new blocks](block-format.md) | 14,400 to 14,600; 3.9; 64 | 2,300 to 2,700; 23.3; 265 |
| Directory cache | 16,300 to 17,900; 1.95; 34 | 2,800 to 3,200; 11.7; 77 |
| Merges that reads cause | 25,700 to 30,300; 1.01; 29 | 22,900 to 25,100; 1.01; 25 |

A read also follows its log's pointers through the memtables, instead of scanning its shard's rows. That was not measured alone.

Merges no longer wait for flushes, and pause less as their backlog grows. After the same writes at full speed, the benchmark had 115 to 131 runs instead of 205. Under `append-only` at 200,000/s for 90 s, a server had at most 28 runs instead of 48, in one pair of runs.

## In a cluster

78793d0 and 8bbe09d alternated on a 32-vCPU VM, with three servers on one disk. `cold-morning` had a **warm-up of 45 s**, and 30 s of measurement. The host was contended during the second new run.

| Measure | Before | After |
|---|---|---|
| Failed operations, beside 300,000 opens | 227,550; 223,787; 229,969 | 0; 0; 0 |
| Open p99, ms | 2,556; 2,277; 2,572 | 9.8; 56; 12.5 |
| Disk reads per open | Saturated | 1.0; 1.0; 1.0 |
| Other logs' save p99, ms | 10.6; 9.2; 9.4 | 6.7; 15.2; 9.5 |
| `cold-read`, median of five long documents, ms | 87; 122; 119 | 80; 105; 78 |

On two 8-vCPU VMs, the long document took 59 and 60 ms, against 82 ms at 837d207.

## Misses

- **With the default warm-up of 25 s, the p99 was 188 and 1,458 ms**, with 950 and 13,161 failures, on those two VMs. The merge competes with the reads that it is to replace, and ends just after the measurement has begun. Limiting reads meanwhile was rejected, since it would overload a server that can sustain them. Larger merge requests, and merges on an idle server, were not built.
- **Saves** had a p99 of 3.3 and 5.8 ms there without any session, and 15.9 and 7.9 ms with them, which exceeds 1.25 times. The log shares its disk queue with 320 MB/s of reads, and collections pause for 3 to 9 ms twice a second.

## Tried and dropped

| Idea | Result |
|---|---|
| Blocks of 8 KiB | 23 instead of 32 KB per read. Open p99 of 19 against 53 ms on one VM, and 12.5 against 9.5 on the other. Directories double. |
| Direct I/O for small reads | 42 to 49 µs of CPU per open instead of 51 to 61, but every repeated read would reach the disk |
| Waiting for flushes again, unless a merge is urgent | No gain for [the tail of appends](storage-cost.md#the-tail-of-appends), in runs that removals disturbed |

## The benchmark

Two programs among the module's test classes measure one storage on a real disk. `StorageBenchmark DIRECTORY RECORDS` times appends, a restart and a long read. `ColdOpenBenchmark DIRECTORY SESSIONS SECONDS` reads random documents of 10 KiB, each written in that many sessions across 2 GiB. With a 512 MiB heap on two cores of an AMD EPYC VM, and once the reads have caused a merge, it opens 23,000 to 30,000 a second, with 1.0 file reads and 51 to 69 µs of CPU each.
