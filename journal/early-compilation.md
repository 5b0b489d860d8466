# Compiling a failover's code early

**Problem.** After [the drills](failover-drills.md), code that runs once for each shard has run about ten times. The JVM interprets a method until its 200th call, so a failover still ran mostly in the interpreter.

**Change.** Servers and controllers compile a method with C1 after 8 calls. A start takes 18% more CPU time (4.7 s against 4.0) and 6 MB, so the servers of a crowded local cluster keep the default.

**Result.** A pause under `gemline` at 150,000 appends/s with one subscriber per log and no reads, on six servers and 32 EPYC vCPUs. One figure for each run, in ms.

| Servers | Thresholds | Configuration received | Then installed, at the last server | First write of the median shard answered, since the configuration | Longest save |
|---|---|---|---|---|---|
| Unpinned | Default | 50 | 15 | 72 | 147 |
| | Low | 53, 46 | 5, 5 | 49, 47 | 114, 119 |
| Two cores each | Default | 81, 71 | 4, 8 | 50, 54 | 133, 182 |
| | Low | 85, 72 | 2, 3 | 41, 36 | 308, 116 |

The steps after the decision gain 10 to 25 ms. The longest save does not show it reliably: the runs on two cores had [needless suspensions](suspensions-near-saturation.md#what-stands-in-the-way), and in the run of 308 ms every shard had answered after 142.

## What stands between 115 and 50 ms

| Step | Measured, ms | Limit, ms | What would remove the difference |
|---|--:|--:|---|
| Silence until the threshold | About 25 to 60 | 15 | A JVM without unannounced pauses |
| Probe, plan, consensus and publication | About 20, of which the leader computes for 12 | 4 | Plans made in advance. The leader never drills its own path. |
| Installation, and the epoch's first record | 15 to 25 | 2 | Not traced |
| The first write's own commit | 20 to 30 | 1 | Appending the waiting writes behind that first record, instead of after its commit |

The first two rows are estimates from one profiled failover on a busy machine, and their sum is the measured time until the configuration. In that profile the survivor's loop was 65% to 90% busy after the decision, so the last two rows are mostly round trips through loops with a backlog. The last remedy changes the protocol, since a new primary would decide conditions on inherited records that have not committed. It was not built.
