# Collection pauses

**Problem.** A failover's threshold can be 15 ms only if a healthy server never stops for that long. Under `gemline` a young collection took 10 to 18 ms and [copied 10 MB that nobody had identified](tail-latency.md#collections). While the heap grew, pauses took 20 to 120 ms.

**Method.** `-Xlog:gc+phases,safepoint` gave the phases, and the time of each worker. A temporary JVMTI agent sampled allocations with their stacks, and reported those that a collection had not freed. Variants ran on the three servers of one cluster at 75,000 appends/s, on reserved cores of a busy machine, so their absolute times only guide.

## Causes and changes

| Cause | Change | By itself, in one run |
|---|---|---|
| **The 10 MB were frame buffers.** Each pooled writer kept the longest array that it had ever needed, up to 192 KiB. Seventy connections overflowed the pool's 8 MiB, so arrays were dropped and grown again. | `FrameBuffers` pools arrays by length | Together with the next row, 2 to 5 MB per collection instead of 10 to 16 |
| What survives once was copied twice | `MaxTenuringThreshold=0` | |
| The two workers seldom ran side by side: one began 4 to 6 ms late, behind the other or the compiler | `CoreSeparator` gives the VM thread and the first worker the loop's core, and all of them a short slice | About 6 ms instead of 10. The slice alone gained nothing. |
| The heap grew in five to seven steps. Each took a marking, which a slab started, and mixed collections. It also moved a young generation of up to 1 GiB to new pages. | `HeapSizer` gives a busy server its whole heap, and the young generation has at most 256 MiB | No marking in a run of 50 s, and 1.4 GB resident instead of 1.9 to 2.8 |
| A backlog of reads survives every collection, at about 25 MB | G1 may shrink the young generation to 64 MiB | On a saturated server, 12 to 23 ms instead of 28 to 44 |
| A first write to a huge page takes up to 10 ms on these VMs | `HeapPrefaulter` stays 64 MiB ahead of both generations | When a bug disabled it, 20 to 50 ms of each pause were system time, and the cluster collapsed. The host was also contended. |

**The slabs were a wrong guess.** They are already reused, and no collection copies them. They started markings only because the heap was small.

## Result

`gemline` at 150,000 appends/s with 300,000 logs on an idle VM with 32 EPYC vCPUs. 345714a3 alternated with itself plus these changes. Pauses are over all six servers, and times in ms.

| Figure | Before | After |
|---|---|---|
| Median pause in the last 25 s | 7.7, 6.6, 7.2 | 4.1, 3.6, 3.6 |
| Longest pause in that time | 18, 16, 22 | 7.9, 9.5, 7.9 |
| Their sum | 497, 600, 566 | 812, 735, 714 |
| Longest pause while logs, subscriptions and the load begin | 105, 37, 65 | 31, 23, 19 |
| Pauses above 15 ms in that time | 77, 18, 31 | 5, 3, 4 |
| Save p50 | 19, 13, 19 | 15, 10, 11 |
| Save p99 | 42, 55, 66 | 45, 35, 28 |
| Longest save | 91, 247, 255 | 224, 148, 54 |

The longest saves of both builds were no collections. Their cause is open: during one of 295 ms on a busy machine, no write of the log took 10 ms.

In single runs on a busy machine, a later build with these and other changes was no worse than 345714a3 under `huge-entries` (p99 42 against 58 ms) or under `append-only` at 300,000/s (23 ms against a backlog of seconds).

## What failed

| Attempt | Result |
|---|---|
| A heap that is always full | An idle server had 385 MB. Each marking clears the bitmap of the whole heap, 64 MiB, and without periodic collections the young generation becomes resident. An idle server now has 190 MB, and 120 to 150 after its first periodic collection. |
| Expanding in one step with `UseTransparentHugePages` | That pause took 150 ms, against 7 without the option. The likely cause is that G1 clears the bitmap unless all its huge pages are new. The server now requests huge pages itself, for the heap and the code cache. |
| `AlwaysPreTouch` with a heap that may grow | Pauses of up to 1 s |
| Keeping [pause notices](announced-pauses.md) as they were | With a collection every 0.8 s they covered a fifth of the time |

## Costs

- A server collects three times as often, and pauses for 0.5% of the time instead of 0.4%.
- Requests in flight are promoted, about 3 MB/s at the peak and 60 MB/s with a backlog. A server that stays busy therefore touches much of its heap in time. A forced marking took pauses of 20, 1 and 0.1 ms, of which 16 were the scan of the roots. Its mixed collections were no longer than young ones.
- The first load after an idle minute has one marking that expands the heap.
- The young generation grows by 128 MiB for each core above two. That was not measured.

## What stands in the way

- **In steady state** the survivors are the requests in flight, and a waiting read is six to eight objects. About 1.5 ms of a pause do not depend on them.
- **In a failover** a saturated server pauses for 8 to 15 ms five times a second, and for up to 22. The first collection of a burst is not bounded, since G1 learns only from it.
- **At the start** an import keeps 30 MB of records in flight and takes slabs faster than their pages are faulted in, and the first collection copies the 20 MB of the start.
- A server still allocates 250 to 300 MB/s. The largest site has 9% of that, and the rate affects only how often it collects.
