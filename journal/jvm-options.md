# JVM options, and the search for the tail

**Problem.** With a 64 MiB initial heap and a 10 ms pause goal, G1 grew to 2 GiB and kept moving to untouched pages. The faults slowed the event loop, the backlog survived young collections, and the heap grew further. The cluster did not recover from its own warm-up.

Every row is one run of `append-only` at 200,000/s for 10 s, after 20 s of warm-up, on 3 servers of 2 cores with direct I/O. Single runs differ by about 10 ms at p99, so only the first step is certain.

| Servers | p50 | p99 | p99 of the best second |
|---|---|---|---|
| The former defaults | 1,720 ms | 5,997 ms | 2,392 ms |
| 1 GiB pre-touched, 96 MiB young, huge pages | 1.5 | 43 | 9.5 |
| The same, compiler at nice 10, `GCTimeRatio=4` | 1.7 | 29 | 10.0 |
| Generational Shenandoah, 1 GiB pre-touched | 1.7 | 23 | 5.8 |
| 512 MiB not pre-touched, 64 MiB young, `GCTimeRatio=4`, compiler at nice 10 | 1.7 | 29 | 8.7 |
| That heap with huge pages and normal priorities | 2.6 | 33 | 12.4 |
| ... and a 0.2 ms scheduler slice for the loop and the log thread | 2.0 | 35 | 9.9 |
| ... the slice, and no merges | 1.6 | 29 | 6.9 |
| ... the slice, and `SCHED_IDLE` for flush, merge and compiler | 1.9 | 19 | 7.4 |
| ... the slice, and less inlining | 2.1 | 26 | 11.5 |
| The new defaults, with uncommon traps disabled (25 s) | 1.7 | 36 | 9.9 |

**Decision.** G1 with a fixed 64 MiB young generation, and a heap that grows with live data and never shrinks. Pre-touching adds nothing once the heap is compact, and would break the limit of 200 MB for an idle server, which now has 183 to 186 MB after four minutes. The options are in argument files that the script and `LaunchOptions` share.

Shenandoah and `SCHED_IDLE` gave the best calm seconds, and are the next things to try. Shenandoah needs a fixed heap to stay compact. `SCHED_IDLE` would starve flushes on a busy machine.

**The generator** had the same fault: on `gemline`, a sixth of its client threads' time was ZGC committing memory under a lock. Its heap is now limited to 3 GiB.

**Wrong guesses about the spikes of 30 to 100 ms.**

- The disk: a probe beside the cluster saw no sync above 5 ms in a run with a 53 ms second. Syncs did reach 14 to 16 ms for about a second in other runs, probably when merged runs were deleted on a file system mounted with `discard`.
- Merges: the spikes remain without them.
- The scheduler: the loop waits for a core 1% to 5% of the time.
- Deoptimization: a few methods still deoptimize after 20 s, but disabling uncommon traps changed nothing.

The causes were found later: see [the hot path](hot-path.md). A comparison of a 768 MiB young generation, 128 MiB memtables and Shenandoah at 2 GiB was void, because the VM's host was contended. `ReadCache` has not been measured by itself.

**Overload is still metastable.** At 400,000/s offered, the cluster completes 291,000 to 342,000/s with seconds of latency, while the loop is only 64% busy and collections take 0.22 cores. With 128 MiB memtables and 16 MiB of pending writes it completed 411,000/s.
