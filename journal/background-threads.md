# The threads on a server's second core

**Problem.** The write-ahead log, flushes, merges and read workers share one core with the compilers, which a failover wakes. We suspected their CPU time, and that they delay each other.

**Method.** `/proc/PID/task/*/schedstat` gives each thread's running time, and its wait for a core. All runs had reserved cores of a busy machine.

## Where the time goes

Under `gemline` at 25,000 appends/s a server, in percent of a core:

| Thread | Runs | Of which |
|---|--:|---|
| Read workers | 18 | A third in `pread`, a seventh in sleeping and waking |
| Write-ahead log | 8 | Three quarters in the kernel |
| Flush | 7 | No part above a third |
| Compilers, after 30 s | 6 | |
| Merges and other maintenance | 2 | |

So over half of that core is idle, and the loop has three quarters of the server's time. **Cheaper workers would not add capacity,** and none was changed.

## C1 starved in a failover

Both compilers ran at nice 10. Deoptimized code is interpreted until C1 has compiled it again. In one pause at the full peak, C1 had nice 0 on every other server. Three busy intervals of 250 ms for each, as ms of running and waiting:

| Priority | C1 |
|---|---|
| Nice 10 | 18 and 155; 19 and 131; 36 and 177 |
| Nice 0 | 21 and 32; 15 and 17; 41 and 63 |

`CompilerPriority` now lowers only C2. The gain in a save's latency was not measured by itself. On a server with many cores, a C2 thread that the JVM adds later may keep nice 0.

## The log's thread

While C2 is busy, the log's thread waits for the core up to four times as long as it runs. Variants alternated every 0.3 s in the first 30 s of a load:

| Variant | Wait per wake-up, µs |
|---|--:|
| Unchanged | 67 |
| C2 at nice 19, workers at 12 | 71 |
| Slices of 0.1 ms for both | 144 |
| Slices of 20 ms for both | 41 |
| `SCHED_IDLE` for C2; for both | 45; 35 |
| The log's thread at nice -10, which needs root | 51 |

None was adopted. The best saves 32 µs a wake-up, and a thread that waits behind a long slice, or at idle priority, can hold up a safepoint.

## The disk

A probe logged every write of the log above 8 ms, with three servers on one shared disk. During the import of the logs, beside flushes and new segments, writes took up to 51 ms. In the following 45 s of `gemline` one took 49 ms and no other over 16, although all three servers flushed every 3.5 s, and merged and deleted runs once.
