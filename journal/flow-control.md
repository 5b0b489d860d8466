# Credit and one fair scheduler

## Problem

Flow control had grown by one mechanism for each measured problem, and several corrected another. Pausing a socket blocked its pings, so the server sent unsolicited pongs. It blocked the connection's other shards, so a detector limited hot shards. The write window slowed failovers, so it widened 16 times around them. None bounded the time of an iteration below 20 ms, and the [session workloads](session-workloads.md) waited for seconds.

## Decision

| | Before | After |
|---|---|---|
| Client | `Inbox`, `SendWindow`, a window of writes, `WriteScheduler`, `OverloadGuard`, `Coalescer`, subscription window | `Inbox`, credit, `WriteScheduler`, `LoadShedder`, `Coalescer`, subscription window |
| Writes | `WriteAdmission`, its stall exemption, its wide window, `HotShardDetector`, `ClientRates`, `HeldWrites`, `DeferredWrites` | `WriteAdmission`, its stall exemption, `WriteQueues` |
| Time of the loop | `InputScheduler`, `InputPacer`, and slices in `FanOut`, `RunningReads` and `ListingQueue` | `FairScheduler` |
| Memory of reads | `QueryScheduler`, `OutputLimit`, `Quota` | The same |
| Mechanisms; named numbers in their classes | 22; 62 | 13; 41 |

Transfers are counted [separately](transfer-pacing.md).

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| The unit of a quantum | Elapsed time. The simulator yields at random, which also tests every point of interruption. | Estimated costs need a constant for each kind of work. |
| The credit | A window divided by the queues that wait. It has no state. | Dividing by all active flows starves the hottest log of a skewed load. A fraction of the free memory oscillates with 160 flows. |
| Clients without credit | Refusals, which they already handle | Pausing their sockets brings back the pongs. |
| The scope of rejections | A server | With 2,000 clients, a shard's queue has five requests even after 7 s of overload. |

Two properties are gone. A flood beside other traffic may have half a window in flight, instead of 256 KiB, and one alone may have no more than that.

## Measurements

These are single runs on a 32-vCPU VM with a load average of 20 to 40, so they show the large steps only. Three servers had two cores each, and the generator eight. Each row adds to the one above. The room has no offline flush. Times are in milliseconds.

| `large-room` | Other logs' p50; p99 | Edit p99 | Delivery p50; p99 | Errors |
|---|---|--:|---|--:|
| Credit, the scheduler, shared deliveries | 12; 50 | 9,241 | 41; 276 | 1,984 |
| Few pings, backups serve, measured flush time (together) | 4.6; 24 | 94 | 24; 132 | 0 |
| Batched flushes | 2.9; 62 | 188 | 29; 274 | 0 |

| `editing-sessions` | Other logs' p50; p99 | Edit p99; longest | Delivery p50; p99 |
|---|---|---|---|
| Credit, the scheduler, shared deliveries | 14; 40 | 4,112; 22,544 | 51; 5,439 |
| Few pings, backups serve, measured flush time (together) | 7.7; 25 | 227; 2,310 | 22; 606 |
| Batched flushes | 4.3; 88 | 131; 868 | 14; 201 |

The last rows ran beside a test suite, which may explain their tails.

In the [limit sweep](limit-sweep.md), `write/overload` delayed other logs by 4.5 s before, by 1.3 s with the queues, and by 0.84 s once a shard's share stopped admitting one write of any size. One run each.

## Wrong guesses

- **The room's primary is the bottleneck.** All three loops were saturated, two of them by pings: 4,000 clients each pinged two servers five times a second. Clients now ping them every 5 s, or while another server is late. Servers therefore push changes of members too. An idle client whose primary and followed servers all die silently now finds out only with its next request.
- **A write to a socket takes 8 µs.** It took 15 to 30 µs when it woke the receiver, so slices ran three times too long. The loop now measures it.
- **One round-robin queue is fair.** Behind the thousands of short tasks of `gemline`, the one task that starts all storage reads got 2% of the loop, and reads waited for 6 s. Long tasks now have their own share.
- **A share of the window for each shard replaces the stall exemption.** Beside 16 writers of a stalled shard, a simulated burst of 5 MB took 120 ms instead of 7. The exemption came back.
- **Scans for timeouts are rare.** Each client limited its own, but 13 that shared a loop spent a third of it on them once requests timed out, and never caught up. A scan now ends at the first request that has not expired.
- **One interval gives the rate of a server.** Clients rejected writes during a warm-up, probably after one slow interval. The rate is now a decaying mean.
- **Rejecting at three quarters of the timeout is early enough.** A server that is overloaded by a fifth takes 37 s to get there, and saves still waited for 6 to 10 s a second after such an overload. A backlog that has grown for that share of the timeout now suffices.
- **A growing backlog for one server is an overload.** A trace replay with a fixed window was rejected in a failover, which moves queues to other servers and stalls others. Growth is now that of the whole client, and the wait counts only queues that advance.
