# M1: a forced recovery during an upgrade reopened an outdated replica

**Found by** an independent tester of upgrades (a model).

**Symptom.** A controller of 0.1.0 missed three drains, and one drained server was stopped with its replicas. After all servers had restarted on the new version, `force-recovery` from that controller succeeded. 2 of 40 logs lost an entry, and reused its number.

**Cause.** No server had a stored view, and only an empty replica was taken as a sign of a move.

**Fix.** At feature level 1, restarted servers report the tails of their replicas. If one has no view, the recovery waits for every server. A member that is behind another server loses its trust. If all are, the shard is blocked, and the servers with the highest tail become holders, so a salvage has their entries. A tester of this fix (a model) found that servers which joined after the log ends were refused instead (Q1). The recovery now adds them to the view. It also refuses while a restarted server runs 0.1.0, which reports no tails (Q3).

**What remains.** Such a shard does not reopen by itself: the highest tail is not provably complete, since a later member may be a server that the log never saw. If such servers are the only later holders and are stopped, nothing shows the move, as in [K11](K11-old-controller-disks.md).

Level 1 cannot tell such a server from one of [an earlier bootstrap](N1b-nodes-without-bootstrap-id.md). One that runs during the recovery with a higher tail blocks the shard, and a salvage would take its entries.

**Tests.** `Level1DiskScenarioTest`; `forcedRecoveryReopensTheMovedShard` is expected to fail.
