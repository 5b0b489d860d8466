# Tails of the other workloads

**Problem.** `hot-log`, `uniform`, `mass-creation` and `contended` had a save p99 of 71 to 455 ms, and entry sizes had not been varied. All figures are from 8-core VMs, with 3 servers of 2 cores. Runs with the same code differ by a factor of two.

## Large entries

`mixed-sizes` began at a p99 of 416 ms, of which the generator's own lag was 340 ms: its heap was still growing, and each new page is a fault in the VM's host.

| Change, one run each | Save p99 / p99.9, ms |
|---|---|
| None | 416 / 522 |
| G1 regions of 4 MiB | 183 / 283, with a generator lag of 164 |
| Pre-touched heaps of 1 GiB for generator and servers | 18 / 39 |
| Both | 11 / 19 |
| Only the generator pre-touched, and the array of a spanning frame reused | 56 / 95; 81 / 203 |

An array of 1 MiB is a humongous object of two regions, and a server's heap grows to 670 MiB during the first 25 s, with pauses of up to 53 ms. Larger regions were not adopted then, because the memtable's slabs relied on regions of 1 MiB. [Both grew later](hot-path.md#the-second-pass).

`huge-entries` gave 23 ms with pre-touched heaps, and 33 and 623 ms without, which was first put down to noise. Later runs all stalled in the same seconds, those of the first merge. A merge allocated a read buffer per run and shard, here each a humongous object.

| Variant | Save p99, ms |
|---|---|
| A buffer per run and shard | 918, 643, 537, 557, 1,040, 938 |
| The same, with `-Xms1g -XX:+AlwaysPreTouch`, or a heap that never shrinks | 545, 496; 516 |
| A buffer per run | 326, 170, 183, 198, 160, 283 |
| The same, after 70 s of warm-up instead of 25 | 21, 124 |
| The same, with a fixed pre-touched heap of 1 GiB, and the larger memtables that go with it | 44, 22, 29 |

What remains is the heap's growth. Before the buffers were reused it reached 2 GiB, so an initial 1 GiB did not help. Each entry is still two humongous allocations on each server, one when it is decoded and one in the memtable. Pooling those was not built.

## Mass creation

The worst seconds of every run were the same ones, 0, 9 and 14, so they were not noise.

| Change | Save p99, ms | Second 9 | Second 14 |
|---|---|---|---|
| None | 170, 207, 219, 274 | 127, 250, 254 | 181, 144, 123 |
| Staggered resizes of the log indexes | 119, 395 | 29, 65 | 184, 266 |
| The same, on another VM | 47, 180, 34 | 32, 10 | 57, 299 |
| There, with index merges that reuse one table and read directly | 35, 23 | 57, 12 | 36, 15 |

Shards fill at the same rate, so all 120 tables grew in the same second. The guess that this explained every spike was wrong. The others were index merges, which read the whole index into the page cache, allocated a table per shard, and once held up a safepoint for 75 ms.

## Spread

Ten minutes before the runs in the manual, code that differed mainly in the merge buffers gave these save p99s on three VMs: `append-only` 25, 15, 34 ms; `hot-log` 22, 10, 10; `tiny-entries` 12, 12, 9; `slow-sync` 20, 18, 29; `uniform` 32, 32, 21; `mass-creation` 33, 28, 43; `contended` 21, 20, 43; `mixed-sizes` 24, 14, 11. Three more runs of `cold-read`, on servers that were not pinned, read the documents in 52 to 75, 34 to 46 and 95 to 109 ms.

## Trimming

`trimming` at 100,000 appends/s for 260 s gave each server about 8 GiB of changes. Its files peaked at 1,474 MiB and ended at 1,290 MiB, for about 750 MiB of retained entries.

## The command line

A small command takes 0.7 to 0.8 s, of which 0.45 s is `--version` alone. An AOT cache made it 0.42 s, and still has the drawback in [the command line](command-line.md).
