# Suspensions near saturation

## Problem

`gemline` at its full rate still failed with default settings: a save p99 of 1 to 7 s, and up to a million errors. The generator's lag equaled the p99, so we suspected the generator, and after that the cost of a request. **Both guesses were wrong.** The generator only waited at its limit of outstanding operations.

A table of each server's appends and primaries, every 4 s and through the warm-up, showed the cause. Two runs on six servers of two cores, with 32 EPYC vCPUs:

| Time | Appends/s of each server, in thousands | Primaries | Event |
|---|---|---|---|
| 29 s | 22, 25, 24, 24, 26, 28 | 39, 43, 39, 40, 40, 39 | Save p99 50 ms |
| 33 s | 4, 24, 27, 26, 27, 28 | 0, 44, 51, 49, 48, 48 | A collection of 42 ms has suspended the first server |
| 42 s | 5, 25, 28, 29, 30, 28 | 10, 43, 51, 49, 48, 39 | Save p99 3 s |
| Other run, 46 s | 21, 27, 23, 29, 23, 23 | 40 each | Save p99 2 s, with four servers below their capacity |

A server carries 29,000 to 33,000 appends/s of this mix, and the mean is 25,000. So five servers cannot carry the load, and neither can six of which one has 16% too much. Loop utilization shows none of this: it is 98% at any high rate, because an idle loop makes smaller batches.

## Changes

| Cause | Change | Evidence for it alone |
|---|---|---|
| A silence of 25 ms suspended a server although the others had no capacity for its load | The threshold rises with the mean lateness of the 3 ms timer | That lateness is 0.3 ms without reads, 0.75 ms at 100,000/s and 1.6 ms at 150,000/s, which gives no floor, 30 ms and 130 ms |
| A drill within 400 ms of any collection counted as a suspension. The first real one was then a relapse, and kept the primaries away for 20 s. | Only a silence beyond the threshold counts | After a pause of 300 ms, 67 of 71 sampled handoffs were refused for that reason. In the simulator they now return within 6 s. |
| Overloaded senders throttled their handoffs to an idle server, and the ramp for new processes applied to it too | A shard returns to its previous primary without the ramp, at a quarter of the cost | Simulator only |
| The balancer tolerated a difference of half the mean load | Its hysteresis falls from 25% to 5% between 4,000 and 20,000 records/s | The busiest server has 26,000 to 28,000 appends/s instead of 28,000 to 29,000 |
| Each server had a full collection of 35 to 110 ms at its first load, when its classes reached 21 MiB | `MetaspaceSize=128m` | It is gone from the logs |

The mean delay of the peers, which the threshold already followed, includes the network. A larger factor on it would have slowed the failovers of distant servers that have capacity to spare.

Together, with 300,000 logs and 30 s on a quiet host: a save p99 of 35 and 32 ms without errors, the first with the postponed flushes below. The runs before the changes had 967 ms on a quiet host, and 2,343 to 7,438 on hosts that withheld 3% to 6% of the CPU time. The changes were not timed one by one. [Performance](../docs/performance.md) has the alternating runs.

**The price** is that a real fault at the peak is suspended after 125 to 230 ms.

## What gave no capacity

Three servers in a closed loop, two clusters side by side, one run each. The host withheld 10% to 25% of the CPU time, so only a gain of over a tenth would have shown.

| Variant | Appends/s |
|---|--:|
| Unchanged | 79,100; 85,400 |
| An overloaded loop flushes its clients only every 8 ms | 84,400 |
| That, and slices of 4 ms | 84,900 |
| Compact object headers | 80,600 |
| The default `InlineSmallCode` | 78,800 |
| Parallel GC | 85,100 |
| A pre-touched heap of 4 GiB | 82,100 |

The postponed flushes (2a2228ac, removed by 80a47dea) looked good in a pause at the peak on a contended host, with unpinned servers: a quarter to a half of the errors. On a quiet host the longest saves were 424 and 2,184 ms with them, and 252 and 1,322 without.

## What stands in the way

- **Capacity.** Five servers need 30,000 appends/s each, and more to drain a backlog. On a Xeon, a saturated loop spends 21% on sockets, 18% on confirmed reads, 9% on deliveries, 11% on writes as a primary, 9% on commits and 10% as a backup. No function has more than 5%, and no allocation site more than an eighth of its bytes. Only [a second loop with its own core](partitions.md) has given more.
- **Unannounced collections.** When the old generation passes 45% of the heap, the next slab starts a marking, with a pause of 10 to 40 ms that [the forecast](announced-pauses.md) does not predict. It caused both needless suspensions under steady load that we traced. A heap passes that point several times while it grows, so runs at 150,000 appends/s without reads still had two to four needless suspensions. Each raises the threshold for a real fault. Two designs are untried: reusing slabs, and starting the marking after an announcement.
