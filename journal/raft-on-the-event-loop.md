# MicroRaft on the event loop

## Problem

MicroRaft's store interface blocks until data is durable, its heartbeats are whole seconds, and it logs exceptions from the state machine and continues. A controller must not block its loop, must fail over in well under a second, and must replay exactly in the simulation.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| Blocking store | Sync on the loop; a thread for Raft; hold back effects | Hold back effects. Syncing on the loop stops heartbeats and liveness reports, and a second thread is not deterministic. Messages wait for earlier writes. The leader's flush task, the only one that MicroRaft passes to `submit`, waits for the sync, so the leader sends entries while it writes them. |
| A held acknowledgment looks like a dead follower | A longer timeout; an empty acknowledgment at once | The empty acknowledgment, which the leader takes only as a sign of life. With every sync at 400 to 500 ms and a 300 ms timeout, the term does not change. |
| Whole seconds | | A clock and timers that run 20 times faster. |
| The election timeout is then 50 ms, less than a slow sync | A fixed longer timeout; backoff | The injected `Random` supplies the jitter, and doubles its range with each leaderless term. |
| Determinism | | Endpoints hash by value, and the one unseeded `shuffle` is over lifecycle components, of which we have none. A test compares the trace hashes of two runs. |

Failover after a silent death, in simulated time over 30 seeds: 26 took 360 or 361 ms, and the others 420 to 461 ms.

## A wrong guess

The first placement was meant to run on the loop like every other planning round. It took 151 to 243 ms for 16,384 shards on 400 to 1,000 servers, too close to the election timeout, so it runs on a worker.

## Measurements of the controllers

| Figure | Value | Conditions |
|---|---|---|
| Silent leader death until the next decision | 342 ms median, 443 ms worst | Simulated time, 3 controllers, 30 seeds |
| One decision with three controllers; with two | 1.5 ms; 2.3 ms | Medians of the same, with syncs of 0.1 to 1 ms |
| Deciding and publishing 15,000 proposals | 76 to 146 ms | Wall time of a simulation: 2 controllers and 3 followers of the view on one thread, no real disk or network |
| Peers of a server in a new cluster | 16 to 19 with one zone, 10 with three equal ones | 50 to 1,000 simulated servers; 48 processes |
| Copies when 4 servers join 400, with 16,384 shards | 440 to 540 | The bounds that the test checks |
| One planning round at that size | 21 to 23 ms | Wall time. While nothing changes, it runs every 8 s. |

The scenarios are those of `ControllerTest` and `PlannerTest` (`./mvnw -pl server/controller -am test`). Wall times are from a shared 32-core machine.
