# Bounded, backward and timed reads

**Problem.** An independent tester (a model) who built a chat found that 50 older messages took a download of 1.5 MB, that `limit` was ignored in JavaScript, and that nothing could find "as of Tuesday". Timestamps came from the primary's own clock, so they could fall at a failover.

## Where the bounds are resolved

| Option | Result |
|---|---|
| Each client bisects by entry number | Not built. It takes 20 round trips for a million entries, in three clients. Where old timestamps fall, its answer changes as the log grows. |
| A separate request that converts a time | Not built. Two requests are not one instant. |
| `Read` carries a `ReadRange`, and the result names the selected range | Chosen. HTTP, TypeScript and the command only translate. It replaced the copy of the range arithmetic in the Java client. |

A page limit cuts off the *newest* of the last N entries, which a reader that pages backwards would skip. A backward direction in the storage would have fixed that. Making such a result whole or an error needed no new read path.

`Stream-Up-To-Date` at the end of a range would claim that nothing follows. Without it, the stock client would repeat its request for ever. Only the empty response after the range has it.

## The search

Each block, chunk and page of 32 rows in memory bounds its timestamps, for 8 bytes each. The search skips those that are too early. It therefore finds the first entry at or after a time even if timestamps fall, and the storage's model test uses random ones. In a log of 33,000 entries in ten runs, a search takes at most two file reads.

Runs are searched oldest first. A log that was idle between the time and its next entry costs a probe in each run of that interval. Following the log's chain from its end would instead cost one in each later run that holds it.

Old runs have no bounds. Rewriting all of them at the upgrade would tax clusters that never search, so a search that scans 256 KiB of one has it rewritten. In a million entries of 256 bytes from 0.2.0, the first 60 searches took up to 2.0 s, and those 40 s later 1.05 ms at the median.

**The wrong guess** was that the search would be the slow part. The first measurement gave 26 ms by time, but also 22 ms by entry number: a read walked the log's whole chain of changes in memory, twice. A log with over a 128th of a buffer's rows now bisects them by hash. The medians fell to 0.7 and 0.5 ms, in one run each on a busy machine.

Left as it is: a backward page above 64 KiB starts a read-ahead that nobody uses.

## Timestamps that never fall

| Option | Result |
|---|---|
| The last timestamp in each log's index slot | 8 more bytes for every log, on 32. |
| The shard's highest timestamp as the lower bound | Free, but one imported entry from the year 2090, or a minute of a bad time source, would freeze the time of every log in the shard for good. |
| Let that bound fall if it is absurd | Breaks the promise exactly when clocks are wrong. |
| The shard's bound while it is within 2 s of the clock, and otherwise the log's own last entry | Chosen. Only a shard in that state reads from the disk for an append. |

The shard's bound travels with its client sessions, so checkpoints and transfers carry it.

`gemlog verify` used to prove that its clock faults worked by finding entries stamped 600 s ahead. They are now stamped right, and its test asserts that instead.

## Measurements

Milliseconds for 50 entries at a random position among a million, each appended alone, one read at a time. Three servers with heaps of 1.5 GiB, their controllers and the client shared 8 of a VM's 32 vCPUs, at a load average of 45 from other work. Each cell has the p50 and p99 of 2,000 reads.

| Entries | Java, by number | Java, `since` | HTTP, `last` and `before` | HTTP, `since` |
|---|---|---|---|---|
| 27 bytes, just written | 0.5, 5.4 | 0.7, 8.2 | 1.0, 6.5 | 1.3, 8.9 |
| 27 bytes, after a restart | 0.3, 5.3 | 0.8, 7.7 | 1.0, 7.5 | 1.4, 7.0 |
| 256 bytes, just written | 0.4, 3.3 | 0.6, 4.1 | 1.1, 8.2 | 1.2, 5.6 |
| 256 bytes, after a restart | 0.3, 0.9 | 0.4, 1.2 | 0.9, 1.8 | 1.1, 2.7 |
