# Compact, compressed blocks

## Problem

A Yjs update of 27 bytes took 98 on each disk. Every change repeated its log's name, and about 25 bytes of numbers. The target was 28.

## Each step's own gain

Bytes of runs and index files per entry, on one storage with 46-byte names and exponential gaps of 200 ms between a log's entries. The editing traces were converted to Yjs 13.6 updates. The last row is `gemlog bench` on the traces with 20 logs, whose binary patches are smaller and whose timestamps are denser.

| Entries of a log in a run | Payload | Format 1 | A name per group, and deltas | Also LZ4 |
|---|--:|--:|--:|--:|
| 10,000 Yjs updates | 26.8 | 98.3 | 32.8 | 15.4 |
| 100 Yjs updates | 27.1 | 96.6 | 33.7 | 17.4 |
| 5 Yjs updates | 27.1 | 100.0 | 45.9 | 31.2 |
| 100 synthetic JSON edits | 77.8 | 147.6 | 84.8 | 30.9 |
| 100 random entries | 256 | 328.7 | 267.0 | 267.0 |
| `gemlog bench` | | 80.2 | | 5.9 |

Logs of five edits miss the target: a random name and an index update are then shared by too few. Headers follow all bodies, so a writer copies each body once, straight into the file's buffer.

## Library

Bytes, and nanoseconds to compress and to decompress, per entry in 16 KiB blocks. Times are the best of six passes on an 8-vCPU AMD EPYC VM.

| Library | 100 Yjs updates | JSON | Random |
|---|---|---|---|
| **lz4-java, pure Java** | 17.0; 98, 45 | 30.3; 200, 84 | 266.5; 114, 24 |
| lz4-java, native | 17.0; 45, 12 | 30.5; 109, 25 | 266.5; 58, 6 |
| zstd-jni, level 1 | 9.5; 90, 34 | 19.6; 163, 63 | 265.7; 305, 5 |
| The JDK's deflate, level 1 | 11.1; 343, 105 | 22.4; 618, 215 | 264.7; 3,450, 787 |

Zstandard has the best figures: 35% to 44% fewer bytes for the same time. But it works only with a native library, which it extracts to a temporary directory, so a full or `noexec` one would keep a server from reading its data. Native LZ4 has a fallback, but left a file of 151 KB behind for each process that did not exit normally. Pure Java meets the target, and gives the same bytes on every machine, which simulation seeds need. Zstandard is the next step if disk space matters more than that.

## Costs

- **Incompressible entries.** Trying one block in 16 was expected to be free. It took an eighth of the flush thread under `append-only`, twice what the table suggests. The limit became one in 64, which was not measured again.
- **Cold reads.** By the table, decompressing a block of edits takes about 20 µs, which is below a disk read. Cold opens were timed only with random entries, whose blocks are stored plain.
- **Blocks above 256 KiB** stay plain, since each worker would need a second copy of up to 10 MiB.
- **Tests** that filled a disk with zeros no longer filled it, and one that corrupts fixed fractions of a run failed with repeated characters. Eight scenario classes now use random bytes of the same sizes.
