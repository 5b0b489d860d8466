# Background work yields to the log

**Problem.** With large memtables, `append-only` at 200,000/s had seconds with a p99 of 2 to 7 ms, and every fourth second one of 25 to 60 ms. The period was that of the flushes. All three servers fill their memtables at the same time and share one disk.

**Three causes**, fixed in one commit, so there is no figure for each by itself:

- A flush wrote at full speed, 2.5 times the rate at which the memtable had filled. Three flushes and three logs saturated the disk's single queue.
- At most eight log segments were kept for reuse. With a memtable of 256 MiB, each checkpoint deleted the others, and they were created and filled with zeros again: a third pass over the same bytes.
- The file system discards freed blocks. Deleting a file of 2 GiB beside a writer of 64 KiB synchronized writes raised that writer's maximum to 89 ms, from a p99 of 0.6 ms.

**Options.**

| Option | Outcome |
|---|---|
| A fixed rate limit | Not built: any value is wrong for some disk or load |
| `SCHED_IDLE` or nice for the workers | Nice 4 changed nothing in one run. It orders CPU, not disk requests, and a starved thread delays safepoints. |
| Keep values in the log, and sort only pointers | Not built. It postpones the sorted copy that cold reads need, and segments could no longer be reused. |
| Pause 1 ms per 256 KiB while the flush is 25% ahead of what the log has gained | Chosen. The log's own rate is the only input. |

A merge pauses 2 ms per 256 KiB and during flushes, and a deletion frees 4 MiB per sync. Nothing pauses while the log is idle.

**Result.** Save p99 of one run each, parent and commit alternately, with a 4 GiB heap. The runs lasted 20, 28 and 36 s.

| Appends/s | Before | After |
|---|---|---|
| 200,000 | 30 ms (24 and 91 in two earlier runs) | 7.6 ms |
| 300,000 | 103 ms (73 and 118) | 10.6 ms |
| 400,000 | 5,145 ms (553 and 3,654) | 1,090 ms; 12 to 29 ms in 20 of the 36 seconds |

**The cost.** Above about 150,000 appends/s per server, paced merges get less time than they need, and runs accumulate. That is right for a peak, and cannot last: at 64 unmerged runs the pauses stop, and the disk carries four passes again. With 256 MiB memtables that takes about three minutes at 300,000/s. A short benchmark therefore shows more than a server sustains, so there was also [a run of ten minutes](earlier-figures.md#ten-minutes-with-trimming).

## What ten minutes with trimming found

`trimming` at 150,000/s, on a machine that was doing other work too:

| Finding | Cause | Change |
|---|---|---|
| A stall of 0.9 to 2 s, always 30 s after the start | The checkpoint for trimmed data came during a paced flush. Two waiting memtables counted as overload, although the second was nearly empty. Pacing had introduced this. | Overload counts bytes. The stall became 60 to 124 ms. |
| Up to 62 runs | Rewrites of single runs had priority, and kept merges from running | A run in a full level is merged with it. The p99 went from 23 to 20 ms, which is noise, and the largest data directory from 5,400 to 8,942 MiB, because a merge frees its input only at the end. |
| A stall of 0.3 to 0.4 s, 5 minutes after the start | Every primary then scanned its runs for logs that can expire | A shard without any log properties skips the scan. The next run had no second above 50 ms there. |
