# Subscribers behind a slow server

## Problem

At 400 servers, the repair after a lost machine delayed saves by 1.8 s, reads by 4.4 s and deliveries by 17 s. The suspects were the resumption of subscriptions after a handoff, a backoff, and reads queued behind transfer pages. Only the last was involved.

## Reproduction

It needs one busy log, all of its subscribers and readers on one connection, and servers that the repair leaves short of CPU:

```sh
gemlog bench failure server-loss --data-mib 512 --rate 10000 --warmup 40 --server-cores 0,0,2,2 \
  --set cluster.coresPerServer=1 --set logs.zipfExponent=1.6 --set generator.clients=1 --set generator.eventLoops=1
```

That gave 1.5 s, 6.3 s and 12.6 s. The range is narrow: at 8,000 appends/s no delivery took longer than a save, and at 12,000 the cluster was overloaded before the fault.

## Causes

1. **Reads waited.** A connection has eight slots for reads. History reads held them, in a pool of threads that they shared with transfer pages, and each page sorted the shard's memtable again. Tail reads, which need no thread, queued for the same slots.
2. **A subscription got 256 KiB per pass through that queue.** The busy log gains over 1 MB/s, so with a queue longer than a quarter of a second, the lag grows for as long as the queue lasts. That is why it exceeded the wait of any read.
3. **The credit is also 256 KiB per round trip,** and grants wait behind the connection's requests.

## Changes

Longest wait in ms, on 8-vCPU VMs. Each row includes those above it. The first and the fourth alternated in three pairs, as did the last two, on other VMs and after unrelated commits.

| Step | Save | Read | Delivery |
|---|---|---|---|
| Before | 1,457, 823, 626 | 6,324, 3,604, 2,114 | 12,648, 12,255, 9,568 |
| Pages on their own threads, from [open cursors](catch-up.md#cheap-pages) | 205 | 297 | 202 |
| A queue of its own for subscriptions | 353 | 1,262 | 602 |
| The window doubles until half of it holds a second of the log, up to 4 MiB | 395, 386, 613 | 561, 721, 1,712 | 393, 387, 614 |
| Reads from memory take no slot, and the two queues take turns unless the link is slow | 612, 771, 673 | 2,507, 3,097, 1,769 | 979, 3,965, 2,359 |
| The learner's own commit latency throttles its copy too | 544, 230, 367 | 9,765, 461, 1,417 | 3,588, 240, 1,139 |

The first step is most of the gain here, since it avoids the overload. The next two show when the server is overloaded anyway. Two further runs had saves of 3.5 and 7.1 s: with both steps the longest delivery equaled the longest save, and without them it took 17 s.

The fifth step came from a run under the profiler, which still had reads of 8 s and deliveries of 13 s while the event loops used a tenth of a core. The read threads had just been given a lower priority, so the slots were held for longer. Equal bytes also made a subscription wait for 30 history reads per page, although threads were scarce and the link was not. Its own gain was measured only in the simulator, where a tail read now passes 40 reads of a slow disk. The row is worse than the one above it. We suspected the read threads' priority, but it [makes no difference by itself](hot-path.md#suspected-regressions-of-the-second-pass).

The last step shortened the longest save in all three pairs. Its run with a read of 9.8 s had a p99 of 244 ms before the fault.

## Rejected

| Option | Why not |
|---|---|
| A fixed wide window for unlimited demand | A subscriber that reads an old log slowly would put megabytes in front of its client's other answers |
| Widen by the measured round trip | A slow subscriber's own queue is part of that round trip, so the window would feed itself |
| Subscriptions always first | On a slow link they would starve the reads |

A subscriber with finite demand keeps `subscriptionBufferBytes`, because its window is memory. None of this has been run at 400 servers.
