# Purpose-built sorted runs, and an index without names

Millions of logs each get a few small appends, yet one log's history must read almost sequentially, and an append must not read the disk.

## Runs

RocksDB was not measured. It cannot run on the simulated disk, which would have left flushes, compactions and their crashes outside the simulation.

Compaction is tiered with a fan-in of 16. By arithmetic, a change is written to the log, to a 32 MiB run, to a 512 MiB run and at most once more. The cost is more runs per read.

A repair cannot overwrite a block: another replica's copy of the same range may hold more changes, or fewer after a trim. It goes through the memtable instead, the checkpoint retires the chunk, and merges drop duplicate keys. Runs are then not strictly ordered by age. A read first assumes that they are, checks that its entries are contiguous, and otherwise merges all runs.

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
