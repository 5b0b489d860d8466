# Successors by load

**Problem.** A hash of the shard chose which backup followed a suspended primary. In one pause at the peak, the five survivors got 2, 7, 10, 11 and 13 of its shards. Five servers carry the peak only if each gets a fifth, and the busiest limits the cluster.

| Option | Verdict |
|---|---|
| Equal counts | The hottest log of `gemline` has six times the load of a mean shard |
| Placement orders each shard's targets by preference | It would also serve a crash, but every change of a load would be a reconfiguration |
| Rebalance after the failover | Each move is another burst of subscriptions, at the worst time |
| **The leader divides each server's shards when its report arrives** | Chosen. The busiest shard goes first, to the backup with the least load so far. The suspension only looks the result up. |

Below 2,000 records a second, and for a shard that has changed since, the hash still decides.

**Result.** In five pauses at 150,000 appends/s, the busiest survivor had 0% to 7% more than a fifth of the load. [The table](failover-at-the-full-peak.md) shows no gain in latency for the one comparison.

**What remains.** After a crash, the backups often propose themselves before the leader decides, by the hash: 24,500 to 32,300 appends/s in one run. Reads and subscriptions count only as far as they follow the writes.

**Test.** `BalancedSuccessorScenarioTest`.
