# What the storage costs per record, and its longest steps

All figures are from 8-vCPU AMD EPYC VMs that ran three servers and the generator.

## Roofline

`append-only` at 200,000/s, which saturated the VM at times. The table has microseconds of CPU per record in three alternating profiles each. The limits are estimates from [this machine's costs](hot-path.md#what-the-machine-charges).

| Thread | Necessary work | Limit | 78793d0 | 8bbe09d |
|---|---|--:|--:|--:|
| Event loop, in the storage | Two copies of 350 bytes; overlapped misses of the record, the slot and the session | 0.4 | 0.89 to 0.96 | 0.94 to 0.99 |
| Write-ahead log | A checksum, a copy, a share of one system call | 0.2 | 0.42 to 0.46 | 0.41 to 0.48 |
| Flush | A scattered read, a checksum, two copies | 0.3 | 0.45 to 0.59 | 0.51 to 0.59 |
| Merges, which now keep up | Two checksums, three copies | 0.25 | 0.41 to 0.51 | 0.61 to 0.73 |

**The cost of an append did not fall.** The loop's part is spread over cache misses, none above 3% of the process. The next step needs batches that are encoded once for the network, the log and the memtable, and was not built.

Under `gemline` at 20,000 appends/s, the storage has a sixth to a fifth of the loop, and a quarter of that is waking the log's thread. The [new read path](cold-opens.md) gave these figures in three alternating runs:

| Measure | Before | After |
|---|---|---|
| Cores of the read workers | 0.08, 0.11, 0.12 | 0.09, 0.09, 0.07 |
| Young collections in a minute | 136, 140, 132 | 80, 82, 79 |
| Save p99, ms | 72, 23, 12 | 14, 12, 10 |

A flush read every change twice, first to check the order. Proving the order from the pointers took it from 0.92 to 0.65 µs per record at 100,000/s, in one profile each. Encoding and trying to compress the new blocks uses up that gain.

## Steps above 1 ms

A temporary probe logged the loop's CPU time in each storage step, under `append-only` at 40,000/s from 2,000 clients. Counts are for all three servers, in one run each.

| Step | Before | Change | After |
|---|---|---|---|
| Encoding the sessions for a checkpoint | 24 of 34 ms on average, up to 49 | Slices, and a session is encoded before it changes | 17 of 4 ms, up to 8 |
| Commits that touch a new slab | 114 of 8 ms | A worker allocates the next slab | 34 of 6 ms. A spare is now also kept for a new memtable, which was not measured. |
| Installing a checkpoint | 12 of 2 to 3 ms | None | The same |

The target of 1 ms is missed. The remaining steps are probably cold code and first touches of heap pages, which was not confirmed.

## The tail of appends

In six alternating pairs of `append-only` at 100,000/s, the p99 was 15 to 36 ms before and 30 to 168 ms after, and the worst seconds fell into merges. The guess was that merges now overlap flushes. Restoring the wait gave 18, 81, 115 and 369 ms against 112, 215, 116 and 51, so it was dropped.

The servers' logs then showed the cause of the largest spikes. A healthy server was removed for a short delay, often as a merge began, and added again after 0.1 s. That deoptimized dozens of hot methods in every process. It happened in 6 of 6 further runs after the changes and in 4 of 6 before, with a p99 of up to 864 and 651 ms.

With `min-failure-timeout=400ms`, which prevents such removals, the p99 was 49, 22, 18, 14, 21 and 13 ms before, and 143, 28, 16, 23, 22 and 17 after. **A regression thus remains**, in five of six pairs, with medians of 19 and 22 ms. Faster merges are the likely cause. The wait for flushes was not tried again with that setting.
