# Direct I/O for the log, flushes and merges

**Problem.** `append-only` at 300,000/s collapsed to 182,000/s. In a CPU profile, flush and merge threads together used nearly twice the CPU of the event loop, and half of their samples were the kernel's first touch of new page cache. That costs about 8 µs a page on a VM whose host backs memory on demand, and this kernel does not preempt it.

**Options**, measured with a small program: three log writers of 130 MB/s in 128 KiB batches, beside three bulk writers, for 1.5 s each.

| Log | Bulk writes | Bulk MB/s each | Bulk CPU each | Sync p50 / p99 |
|---|---|---|---|---|
| Buffered | None | | | 0.52 / 1.7 ms |
| Direct | None | | | 0.46 / 1.9 ms |
| Buffered | Buffered, 256 KiB | 224 of 260 | 0.63 | 0.72 / 9.6 ms |
| Direct | Direct, 256 KiB | 260 | 0.12 | 0.95 / 3.1 ms |
| Direct | Direct, 1 MiB | 260 | 0.06 | 0.66 / 4.5 ms |
| Direct | Direct, 256 KiB, unlimited | 426 | 0.12 | 1.8 / 3.0 ms |

**Decision.** Direct, in 256 KiB writes. For the log alone it saves a fifth of the writer's CPU and nothing else. Commit 775c01a has the buffered path, which remains the fallback for file systems without direct I/O.

**Costs.** A merge now reads its input from the disk, which lowers the disk's roofline from about 500,000 to 380,000 saves a second. The first query of a flushed block is a disk read. Reusing the files of merged runs would keep their cached pages without either cost; it was not built.

**Wrong guess.** Direct I/O alone did not stop the collapse (144,000/s at 250,000/s offered, on a busy machine). The page faults moved to the heap: see [JVM options](jvm-options.md). Under overload a checkpoint also holds every uncommitted record, and growing its buffer by doubling was half of the flush thread's time. It now starts at its estimated size.

**Changes without a measurement of their own.** Cursors reuse the previous log name, a merge keeps its lowest head out of the queue, change buffers start at their predecessor's size, and a merge pauses during a flush. With direct I/O, the first three took a merge from about 1.6 to 0.8 µs per record and a flush from 1.0 to 0.8, in single profiles on a busy machine.
