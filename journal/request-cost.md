# What a read and a delivery cost the server

**Problem.** Under `gemline` the event loop is saturated, so five servers cannot carry the load of six after a failure. The goal was to halve the CPU per request. **That was missed:** the steps below removed about a fifth of the loop's cost of reads and deliveries, and nothing measurable from an append.

All figures are from a 32-vCPU Xeon VM whose other cores and disk were busy, with half of `gemline`: 75,000 appends/s on 3 servers of 2 cores, and 300,000 logs.

## The profile

async-profiler sampled all servers for 9 s, once per build. The unit is microseconds per append with its 10 deliveries and 3.3 reads. The rows are separate call trees, so they show what each change gains, but the latencies were only measured for all changes together.

| Work | Before | After | Change |
|---|--:|--:|---|
| Confirmed reads | 5.2 | 4.3 | Every read is prefetched; the last entry is copied without decoding its change; reads of over 32 changes go to a worker |
| Deliveries | 3.0 | 2.4 | No list of request ids for one receiver; what a delivery reads of its subscription is prefetched |
| Reading the clock between steps | 0.7 | 0.1 | A step sends up to 16 small messages. For deliveries this was undone: see below |
| Releasing a committed record's charge | 0.4 | 0.0 | The queue stores the charge. Most of those misses probably moved to the row of applying commits |
| Decoding messages | 1.7 | 1.6 | Variable-length integers as words; a read omits its default bounds |
| Applying commits | 3.0 | 3.3 | Lists that are new for each batch, to avoid G1's fence: no visible gain |
| Sockets | 11.4 | 14.4 | None |
| **The loop** | **34.4** | **36.9** | |
| Read workers | 5.4 | 6.1 | They took over the longer reads |
| Write-ahead log; flush | 2.4; 2.2 | 2.6; 2.4 | None |

**The total does not show a gain, because the loop spends what it saves.** Its iterations get shorter, so it makes more system calls with fewer messages each, and every other row has smaller batches. The latency seems to improve, in alternating runs without the profiler:

| Runs in their order | Before | After | Before | After |
|---|--:|--:|--:|--:|
| Save p50, ms | 16.5 | 7.9 | 10.8 | 14,615 |
| Save p99, ms | 150 | 29 | 60 | 17,826 |
| Load average of the machine | 81 | 65 | 77 | 115 |

**The last run collapsed**, with 6,637 failed requests and no wrong answer. Builds and tests were then running on all cores, which is the likely cause, but it was not repeated. The two profiled runs had a p50 of 15.9 and 9.0 ms, and a p99 of 76 and 44. None of this comes from an idle machine.

With a backlog, where batches are large, the loop needed 29 µs before, and 26 after the prefetching, the steps and the integers alone. The first of those runs was on busier cores, so that difference is an upper bound.

## The kernel's read-ahead

Runs are written with direct I/O, and small reads go through the page cache. `/proc/PID/io` showed that a server read as many bytes from the device as it flushed. Adjacent blocks share a page, so random reads soon look sequential to Linux, and the device's `read_ahead_kb` was 8 MiB. Syncs wait behind such reads.

| 4,000 random reads of 16 KiB in a new file of 100 MiB | From the device | Largest read | Reads above 256 KiB |
|---|--:|--:|--:|
| Default | 90 MiB | 4,696 KiB | 35 |
| `POSIX_FADV_RANDOM` | 51 MiB | 24 KiB | 0 |

With that advice on runs, a server under `gemline` read 80 MB from the device in 8 s instead of 205. Java has no call for it, so `KernelReadAhead` uses the foreign linker, and needs `sun.nio.ch` opened for the descriptor. Direct reads for all blocks would need neither, but would need a block cache in the heap.

A quarter of `cold-morning`, on overloaded cores, showed neither a gain nor a loss: the open p99 was 1,909 and 29 ms before, and 30 and 34 after.

## Wrong guesses

- **That a read is mostly cache misses.** With all of them prefetched, a read still takes 1.3 µs against a roofline of 0.6: 0.4 to prefetch, 0.2 to hash and find the name twice more, 0.2 to copy the entry and 0.3 to send the result.
- **That prefetching worked.** It took the first 64 reads of a confirmation, so a read got more expensive exactly when the server fell behind.
- **That a feed's step could send 16 messages.** The simulator interrupts only between steps, so it no longer interrupted the rounds of small feeds, and two scenario tests failed their precondition. Deliveries are one per step again, which should cost about 0.4 µs.
- **That fewer cycles show as a lower utilization.** See above. Compare call trees, or saturate the loop.

## Considered and not built

The gains are estimates from the profile, as shares of the loop.

| Idea | Estimate | Why not |
|---|---|---|
| One object per active log, with its state and encoded tail | Below 5% | Its lookup is a chain of five dependent misses: that of a feed takes 0.4 to 0.5 µs. The prefetched index, row and change take 0.4 together. |
| Encoding a record once for the backups, the log and the memtable | 2%; 8% under `append-only` | A record would hold its payload twice, or every user of `EntryBatch` would need slices |
| Keeping a name's fingerprint | 2% | It would be mutable state in `LogName`, which threads and servers share |
| Blocks of 8 KiB | A fifth of the read workers | It doubles the directories, and does not relieve the loop |

Sockets are now 39% of the loop, and the rest is spread over many small functions. Twice the rate needs 20 µs per append, so it needs fewer sends or a second loop. An append alone takes 8.5 µs of the three loops, which bounds `append-only` near 350,000/s on this machine.
