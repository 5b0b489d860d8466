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

## The second pass: five servers for the load of six

**Problem.** Five loops have 33 µs for an append of `gemline`, and took 37. About 11 of those are system calls, which shrink as iterations get longer, so the goal was to cut the other 26 to about 20. **They fell to between 21.5 and 23, so five servers are still at their limit.**

The figures are from 32 AMD EPYC vCPUs whose other cores were busy. Each column is one profile of 8 s, at 75,000 appends/s on three servers of two cores, in µs of the loops per append. Unchanged rows vary by about a tenth between profiles.

A C probe explains the approach. A dependent load takes 8 ns within 512 KiB, 124 ns within 8 MiB and 170 to 230 ns beyond, but independent loads take 7 to 18 ns. An iteration allocates 7.6 KB and sends about 5 KB per append, so it evicts the whole second-level cache, and the first touch of any shard, connection or request is a miss.

### The server

| Call tree | `92e86470` | `345714a3` | After | Change |
|---|--:|--:|--:|---|
| Running reads | 3.62 | 3.59 | 2.52 | The name's keyed hash is computed once, on arrival. Prefetching takes the next 32 reads across connections, and not all of a confirmation. |
| Prefetching for reads | 2.37 | 2.45 | 1.71 | The cached hash; loops that compute positions apart from their loads |
| Admitting and confirming reads | 1.51 | 1.52 | 1.46 | No object per waiting read, but the hash has moved here |
| Finding the feed of a commit | 1.48 | 1.39 | 0.62 | `AppendDispatcher` finds those of up to 64 appends together |
| Applying commits | 3.51 | 3.60 | 2.83 | A feed no longer reads the log's state, which ended the batch after each record. Sessions are prefetched in stages. |
| Committing, and the backups' streams | 2.01 | 1.90 | 1.96 | A backup commits without loading the record, but the primary now has the first miss |
| Deliveries | 2.36 | 2.40 | 1.98 | One list of entries per round; no lookup of the message's tag |
| Flushes, outside the kernel | 2.03 | 2.01 | 1.05 | A lone frame goes straight to the socket, without Netty's buffer, promise and pipeline |
| Writes, decoding and the rest | 7.26 | 7.30 | 7.35 | None |
| **Outside the kernel** | **26.2** | **26.2** | **21.5** | |
| System calls | 10.6 | 10.9 | 12.3 | The loop spends what it saves |

The fixes of 0.4.0 therefore added nothing to this workload, which has no tokens or TTLs. The scan after a takeover starts only in a shard with expiring logs.

Later changes were profiled together with the [new scheduler](saves-first.md), whose batches are smaller:

| Change | Before | After |
|---|--:|--:|
| A frame starts in an array of its connection's usual size: time in growing the frames of deliveries | 0.34 | 0.09 |
| A feed's step serves up to 16 subscriptions while its entries are small: reading the clock between steps | 0.27 | Below 0.03 |
| `ReplicaPrefetcher`, over up to 32 messages of a peer's frame: streams, commits, decoding, dispatch and itself | 7.30 | 6.76 |
| Everything outside the kernel, in one profile before all three and one after | 25.0 | 22.8 |

The changes of the first table also ran side by side with their base, `fc466df8`, on 16 cores each of another VM, in six runs. Its host withheld 1.5% to 6% of the CPU time, the least in the last run, and both versions were overloaded in the first four.

| Figure | Before | After |
|---|---|---|
| `gemline` at 75,000/s: thousand appends/s completed | 50, 70, 66, 63, 72, 75 | 66, 69, 75, 77, 75, 75 |
| Its failed operations | 122, 100,520, 169,235, 3,703, 0, 0 | 0, 28,010, 101,288, 57,241, 0, 0 |
| Its save p50 in the last two runs, ms | 358, 24 | 29, 17 |
| The loops' user time in the last run, µs per append | 26.6 | 23.8 |
| `append-only` at 200,000/s: that time in the last two runs | 10.0, 8.8 | 9.6, 8.4 |

### The Java client

| Call tree | Before | After | Change |
|---|--:|--:|---|
| Dispatching answers | 8.9 to 10.5 | 7.7, 7.8, 7.3 | The requests of up to 32 answers are prefetched, through a direct-mapped cache |
| Flushes, outside the kernel | 0.86 | 0.20 to 0.28 | As in the server |
| The generator's checks | 6.8 to 7.7 | 5.2, 5.7, 6.7 | A log remembers the pair of entry number and append that it checked last |
| **Outside the kernel** | **31.9** | **26.1, 27.2, 27.0** | |

[An earlier batch](event-loop-structure.md#the-java-client) gained only 1%. It probed the hash map, and a branch that depends on a missing line probably kept the misses from overlapping.

### What failed

| Attempt | Result |
|---|---|
| A window of 32 reads and batched feeds, with the old prefetch loops | 25.9, with allocations sampled too, against 26.2. A loop with calls and branches keeps few loads under way: six lines of a change took 160 ns, against 77 in C. |
| Parallel queues of waiting reads, alone | `javac` casts each element that leaves a queue, which loads it. The misses overlap only in `toArray`. |
| An array with the epoch of each queued record | One more miss per record. The queue counts the records of its last epoch instead. |
| Prefetching a feed's subscriptions when its append is dispatched | 0.35 against 0.21 to 0.39 |
| Prefetching the shards, sessions and index slots of a client's frame | It took 0.86 and saved 0.78. A frame has only about two writes. |
| The peak of a closed loop of 8,000 operations as the measure, on an otherwise idle VM | Too noisy for a gain of this size. `gemline` gave 60, 66 and 83 thousand appends/s before, and 59, 76 and 55 after. `append-only` gave 403, 318 and 388 before, and 348, 422 and 442 after. |
| Compact object headers, beside each of those runs | 57, 65 and 84 before, and 69, 77 and 66 after: no conclusion |

### Costs

- A name that a server has received takes 40 more bytes, which the estimates for subscriptions, reads and timers do not include.
- A loop that sends without TLS has a direct buffer of 64 KiB. TLS gains nothing from the direct send.
- A malformed message from a peer or a server can discard up to 31 earlier ones of its frame. The connection closes in any case.
- The simulator interrupts the round of a small feed only beyond 16 subscriptions or 2 KiB of entries. `SharedDeliveryScenarioTest` covers such interruptions.

### What stands in the way

With one of six servers stopped under the whole load, before `ReplicaPrefetcher`, the other five loops took 31.3 of their 33.3 µs: 21.7 outside the kernel and 9.6 inside. They completed 143,000 appends/s beside the profiler, on a busy machine. Their second cores were at about 21 µs, of which the read workers took 6.5 and the compiler 5.8, so a socket thread would still lack room.

No remaining line outside the kernel exceeds 0.55 µs. These are estimates from the profile, and were not built:

| Idea | µs | Why not |
|---|--:|---|
| Backups apply commits late, many of one shard together | 0.4 | Committed records would stay in memory uncharged |
| One encoding of a record for the backups and the log | 0.4 | A record would hold its payload twice |
| Feeds in an open-addressing table | 0.3 | Clients can choose names whose hashes collide |
| A tail read that refers to its slab, without a copy | 0.3 | The slab may be reused before a relay has encoded the result |
| No pure acknowledgment from `recv` | 0.9 | It appears to follow from several packets of a client between two reads |
