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
