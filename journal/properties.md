# Properties and producers

## Problem

A log's properties were one `TreeMap` on the heap of every replica. Each update copied it, encoded it to measure it, and stored all of it in the memtable. 50,000 pipelined one-byte appends to a log with 250 KB of properties exhausted a 2 GiB heap. HTTP producers are properties, so the HTTP server evicted idle ones, and an evicted editor got 409 for ever.

Producers can never be forgotten safely, since the protocol has no time after which a retry is impossible. They must therefore be cheap when idle, which means on the disk.

## Options

Only the last was built. The others were rejected by reasoning.

| Where idle properties live | Objection |
|---|---|
| On the heap, compact and shared | Producers differ between logs: hundreds of bytes each |
| Off the heap | The same memory, and not accounted |
| A scratch hash file, read through the page cache on the loop | Keeps the synchronous API, but a miss or a disk stall blocks every shard |
| Only in the log's changes | No new file, but the first append after a failover scans the log's entries. It remains as the fallback |
| Snapshots that the primary replicates now and then | Appends pay for the size of the map, on the network too |
| A key of its own for each property, in the ordinary runs | Unlimited, with point lookups. But transfers, repair and listing would need a second kind of key, which version 1 cannot receive, and a size limit needs the old values on every replica |
| **Derived runs, with a summary in the index** | A miss reads all of one log's properties |

Since the property runs are derived, transfers, repair and the backup format are unchanged, and one rebuild serves both damage and the upgrade. They reuse the run format and its cursors. Putting them in the index files would have meant up to 64 reads for a miss, and damage there costs the whole disk.

`LogProperties` became an immutable B-tree of encoded leaves. A mutable table would have needed an overlay for the primary's pending state, with its own size accounting. The encoded leaves also end the expansion of conditions and records with many short keys.

A trim was a `Reset` with all properties, which is what lets a compaction drop earlier changes. Never repeating them would keep every trimmed producer update for ever. A trim now repeats them once per `size / 64` entries, decided from the entry numbers alone, which bounds both the bytes per entry and the leftover updates.

The owner of a producer from version 1 is unknown. Giving it to the first subject that asks would let a stranger cause a gap or a duplicate for its owner. It is instead a read-only starting position for each subject.

One size limit would have refused a known producer whose sequence gains a digit. Refusing all new keys at a lower limit would have made a full log impossible to restore or close. Only writes with entries get the lower limit.

## Measurements

Three servers and one client on a shared 32-core machine, at a load average of up to 48, so only large ratios mean anything. Single runs. Conditional 25-byte appends that update one producer, 100 in flight; CPU of all servers; bytes that one server's write calls passed, including segment preallocation and merges.

| Other properties of the log | Before: CPU, bytes per write | After |
|---|---|---|
| 1 producer | 121 µs, 606 | 73 and 81 µs, 359 and 674 |
| 240 producers | 963 µs, 6,918 | 74 µs, 349 |
| 2,000 producers | 8,414 µs, 59,870 | 96 µs, 555 |
| 10,000 producers | Above the limit | 54 µs, 183 |
| 100,000 producers | Above the limit | 60 µs, 352 |
| 250 KB; tiny update (20 in flight before, 50,000 after) | 5,510 µs, 239,850 | 48 µs, 76 |
| 250 KB; trim (likewise) | 6,503 µs, 689,615 | 57 µs, 273 |

| Growth of the live heap per idle log, after a restart | Before | After, at 500,000 logs |
|---|---|---|
| JSON | Not measured again | 66 bytes |
| JSON with ten producers | 2.1 KB | 75 bytes |

The index accounts for at most 63 of these bytes. The rest was not broken down; the metadata of runs is part of it.

With `-XX:MaxRAM=512m`, creation was refused at 660,000 logs with ten producers each, at 450 MB resident. Property updates of random ones among 500,000 ran at 26,900/s. One at a time, a miss took 3.7 ms and a hit 1.7 ms. Thirty logs of 3.6 MB each, written in turn, missed the cache and cost 7.7 ms of CPU per append: that is the price of loading whole logs.

`StorageBenchmark`, without properties, in three alternating runs: 1,554 to 1,643 ns of the loop per record before, and 1,669 to 1,677 after.

A cluster of version 1 with 200,000 such logs, one of whose servers the burst had killed, started with 512 MiB in 7 s, and still recognized a producer's duplicate.

## Wrong guesses

- The rebuild first held its input files as a query does. That would also have held every flushed memtable for as long. It now runs between two compactions.
- The model test cut the power within 30 file operations of each start, until one start finished. With a third file per flush, some replays needed more, and the test never ended. The bound now grows with each attempt.
- A load was assumed to be in the cache when its callback ran. Two of 300 seeds showed that the callback's first query applies queued commits, which can evict it.
