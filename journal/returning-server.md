# A server's return

## Problem

At the full `gemline` peak, a paused server's return cost a save 2,141 and 2,930 ms, against 1,013 and 1,021 ms for its failure. A timeline of each thread's running and waiting time, the changes of roles, the collections and the deoptimizations showed where that went. A profile with timestamps gave the costs.

**The first guess was wrong: that the returning server lacks capacity.** Its loop was 25% to 50% busy until it got primaries. The five others were saturated, and the generator held its appends behind reads at their common limit. That accounts for the seconds, and [saves first](saves-first.md) deals with it. The return adds the following.

| When | Where | Cost | Change |
|---|---|---|---|
| At once | The returned server | 70 ms in one iteration, to end 88,000 stale subscriptions | [They end in steps](moved-subscriptions.md) |
| At the first joins | Clients and survivors | Every client reconnected through a relay, since its last direct attempt had timed out. That took two survivors about 40 ms together, and the first handoff then replaced the connection. | A view that shows the server as a member ends the relay |
| First 0.2 s | Survivors | A repeated confirmation, and the end of a failed silence, each deoptimized the path of all peer messages | Neither is a branch there any more. A later run logged neither trap. |
| First second | Survivors | The transfer workers start with their first task, and shared the loop's core until the next pass of `CoreSeparator`. The loops waited for up to 19% of their time, and for 26% on three servers. | A new thread is moved within 20 ms. The waits were at most 8% in one later run. |
| Until the handoffs | Survivors | `handoff-delay` began after each shard's join, which took up to 3.6 s | For the previous primary it begins when that is healthy |
| Handoffs | The returned server | The collection after about 25 handoffs took 26 and 29 ms instead of 4. It was not announced, so the server was suspended again, three times in one run, which never settled. | Handoffs bring at most 16,000 subscriptions a second, and [the forecast](announced-pauses.md) counts them. The next such run had no pause above 16 ms during the handoffs, and no second suspension. |

Only the costs in this table were measured for each change. The effect of each on the longest save was below the variation between runs, and other changes landed between them.

## Who sets the pace of handoffs

A returned server of one core had taken primaries while its flushes were behind, and saves took 1.8 s. The sender's commit latency does not show that.

| Option | Verdict |
|---|---|
| [A ramp by the shard's hash](handoff-ramp.md) | Removed. It took up to 30 s whatever the receiver's state, and did not apply after a pause. |
| The receiver publishes its load in its probes | With 400 servers, every sender has one shard for it, and all would act on the same report |
| The receiver requests each shard | It would have to track its preferred shards, and repeat the sender's conditions |
| **The primary offers at each tick, and the receiver accepts** | Chosen. It needs no state for a shard, and a lost message costs a tick. The proposal is the same as before, so the model is unchanged. |

`HandoffAdmission` accepts one handoff for 64 replicas in each interval of 50 ms to 1 s. The interval is ten times the wait of a task that queues like a read, or 60 µs for each subscription that has arrived. The loop's utilization would be no signal, since it is 98% at any high rate. The server accepts nothing for 3 s after its flushes were behind, unless the sender is leaving the shard or is behind too.

The 40 primaries of `gemline` now take about 5 s to return, instead of 1.5 s. With one subscriber per log they take 2.4 s after a restart, where the ramp's length was 30 s.

## What stands in the way of 30 ms

- **The survivors have no headroom.** In the last run at the full peak, on a busy machine, the longest save was 85 to 236 ms in each 200 ms of the catch-up. It had been 57 to 231 ms while the server was away, and 166 ms before the fault. During the last handoffs it reached 942 ms. That coincided with two collections of a second each in the generator, which used 10 to 11 of its 12 cores. The cause was not isolated.
- **A restarted process runs code for the first time while commits wait for it.** At 150,000 appends/s with one subscriber per log, saves took 93 and 97 ms at its first joins, and 96 ms at its first primaries. The other handoffs cost up to 60 ms. Letting learners follow passively at first would remove only the former, so it was not built. [The ahead-of-time cache](ahead-of-time-cache.md) addresses both.
- **Three servers have no drills and no spare.** The first learner deoptimizes the commit path of both survivors, and a restarted server is the witness of every shard at once. A restart cost 150 ms at 60,000 appends/s.
- The first catch-up still deoptimizes the cursors of the read and transfer workers, which keeps C2 busy on the survivors' second core.
