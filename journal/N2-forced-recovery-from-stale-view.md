# N2, N3, K3, K26: a forced recovery adopted an old view, or found none

**Found by** an independent tester of the operator's tools (a model). K3 and K26 were documented limits.

**Symptom.** After the servers had restarted, `force-recovery` from a controller that had missed two drains succeeded, and 9 of 40 logs began again at entry 1. With all controller disks lost, no command made the intact data readable.

**Cause.** Servers had the view only in memory. The command took the highest view that happened to arrive, and members that had dropped their replicas then proved an empty shard complete. Drains were forgotten.

**Fix.**

- Each ready server writes its view to a file, and shows it only to controllers. A leader that is behind such a view refuses all commands.
- The command waits for every server with a replica in the latest view. Each later configuration of a shard was installed by a server of the one before, so none can be missed. `--lost` names destroyed servers.
- No request waits for the file, so it can lag. Shards of restarted or lost servers are therefore fenced 65,536 epochs ahead, and reopen only when all holders have responded.
- If none of those has a replica, the shard stays blocked.

**Failed attempts.** The first version kept the stored decision count, and running clients took the recovery for a rollback. An independent reviewer (a model) then found that disk ids stayed unknown, which brought D5 back. Such a disk is now recognized by its incarnation. The same reviewer lost entries with a server on an empty directory, which had counted as asked. A response now counts only from a disk with the server's latest incarnation and a readable view.

**Cost.** One background sync per change of the view on each server. The command no longer proceeds without a stopped server unless `--lost` names it.

**Still open.** Disks of 0.1.0 have no view. If their first start on this version is the recovery itself, N2's moved shards are blocked (6 of 24, with their replicas kept), and N3 has no remedy. `--lost` gives up a configuration that only those servers knew: the survivors are then in the same state as if it had never existed. A server that returns keeps its entries, and the status reports them. A tester (a model) showed the same for the only informed server on a snapshot from after its latest start: that equals [a power cut at the snapshot](K1-undetected-rollback.md).

**Tests.** `ForcedRecoveryScenarioTest`. Both scripts pass on real processes.
