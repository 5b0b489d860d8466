# Purpose-built sorted runs, and an index without names

Millions of logs each get a few small appends, yet one log's history must read almost sequentially, and an append must not read the disk.

## Runs

RocksDB, which is [compared below](#against-rocksdb), cannot run on the simulated disk, which would have left flushes, compactions and their crashes outside the simulation.

Compaction is tiered with a fan-in of 16. By arithmetic, a change is written to the log, to a 32 MiB run, to a 512 MiB run and at most once more. The cost is more runs per read.

A repair cannot overwrite a block: another replica's copy of the same range may hold more changes, or fewer after a trim. It goes through the memtable instead, the checkpoint retires the chunk, and merges drop duplicate keys. Runs are then not strictly ordered by age. A read first assumes that they are, checks that its entries are contiguous, and otherwise merges all runs.

## Against RocksDB

Flushes and merges are among a server's top costs, so the choice was measured afterwards. Commit d401e73 has `StoreComparison`, and 4e060c0 removes it.

Both stores got 12 million appends at 150,000/s on one 8-core VM: 2 million logs with `gemline`'s skew, and incompressible payloads of 255 bytes on average. RocksDB 11.8.1 ran without its log or compression, with batches of 500, 32 MiB memtables, 16 KiB blocks, direct I/O for flushes and compactions, and Bloom filters on the name's hash. It kept no log index, which the runs' figures include. Every read went through a loop and a worker, which accounts for much of a cached read's time.

| | Sorted runs, 3 runs | Universal compaction, 2 runs | Leveled, 1 run |
|---|---|---|---|
| Insert, µs of CPU per record | 1.2 to 1.4 | 2.7 | 2.5 |
| Flush | 0.8 | 1.0 | 1.0 |
| Merges | 0.6 to 0.8 | 1.6, 2.2 | 4.2 |
| Sum, with garbage collection | 2.8 to 3.1 | 5.4, 6.0 | 7.7 |
| Bytes written / read / stored per record, without the log | 672 / 352 / 328 | 783 / 487 / 295 | 1,533 / 1,239 / 294 |
| Last entry of an idle log, cached, p50 in µs | 254, 220, 389 | 307, 220 | 238 |
| The same, page cache evicted | 399, 487, 540 | 503, 312 | 338 |
| 100 old entries, page cache evicted | 1,432, 1,945, 1,744 | 2,531, 2,425 | 1,144 |
| 100,000 entries, page cache evicted, ms | 36 to 88, once 170 | 59 to 118 | 89 to 111 |

Universal compaction started at 24 runs and merged at least 12. The first tuning, with 16 and 8, wrote 978 bytes and took 6.6 µs.

**Decision.** The runs stay: they need half the CPU, and an insert is an append to a slab rather than a search of a skip list. RocksDB stores 10% less, because it shares key prefixes, and its cold tail read needs one disk read instead of two, because it keeps the block index in memory. Leveled compaction reads short histories faster, for 2.3 times the writes.

## Index

| Option | Why not |
|---|---|
| Names in the table | Memory depends on the name length. |
| The 64-bit name hash alone | It is invertible; the tests construct a collision in a few lines. |
| The name hash and a 64-bit keyed hash | A 48-byte slot, which exceeds 64 bytes per log below 75% load. |
| The whole index in each checkpoint | More bytes than the memtable, at 2 million logs. |
| Rebuilding it from the runs | The restart time grows with the data. |

The choice is 96 keyed bits and a 32-bit tail pointer in a 40-byte slot. Each flush writes the slots that changed, and a background merge folds those files. A restart with 2 million logs took 214 to 264 ms and left 127 MiB of heap.

## Where the CPU goes

`StorageBenchmark` with 5 million records, on a shared VM at a load average above 10. Nanoseconds of user and system time per record, from each thread's totals in three runs:

| Thread | Runs |
|---|---|
| Event loop, including the benchmark's own work | 1,506, 1,358, 1,602 |
| Flush | 700, 680, 1,288 |
| Compaction, index merges, segments | 578, 564, 1,054 |
| Write-ahead log | 352, 316, 468 |

At 400,000 records/s that is 1.2 to 1.8 cores, against a goal of one. The largest item in the loop's profile, about 30% of its samples, is the index lookup: a cache miss in 120 MiB of tables. Looking up a whole input batch at once could overlap those misses, and has not been tried.

**A wrong guess.** 70% of the flush thread's Java samples were on the first touch of a change, since key order is random in the slabs. Touching the next 32 changes in a tight loop should have overlapped the misses. Alternating runs gave 468, 450 and 508 ns of user time without it, and 468, 408 and 438 with it. That is about 1% of the total, so it was dropped.
