# M1: a forced recovery during an upgrade reopened an outdated replica

**Found by** an independent tester of upgrades (a model).

**Symptom.** A controller of 0.1.0 missed three drains, and one drained server was stopped with its replicas. After all servers had restarted on the new version, `force-recovery` from that controller succeeded. 2 of 40 logs lost an entry, and reused its number.

**Cause.** No server had a stored view, and only an empty replica was taken as a sign of a move.

**Fix.** At feature level 1, restarted servers report the tails of their replicas. If one has no view, the recovery waits for every server. A member that is behind another server loses its trust. If all are, the shard is blocked, and the servers with the highest tail become holders, so a salvage has their entries. A tester of this fix (a model) found that servers which joined after the log ends were refused instead (Q1). The recovery now adds them to the view. It also refuses while a restarted server runs 0.1.0, which reports no tails (Q3).

**Second symptom.** If the only later holders were stopped servers that the log never saw, an outdated member had the highest tail, and reopened the shard.

**Second fix.** The recovery needs evidence that every server has responded. A majority of the controllers with their logs has every decision, and so names every server. Without one, it waits until the operator gives `--servers`, and then for that many disks. If a member has dropped its replica, and its successors neither respond nor are declared lost, the shard stays blocked whatever the count.

**Rejected.** Dropped replicas alone are no proof: all three members may stop just after a fourth has joined. Blocking every shard that lacks a proof would seal all logs although the surviving controller is usually current.

**Cost.** One more argument in that case, and one message type, which is sent only with it. A wrong count is believed, like a wrong `--lost`, and so is a majority with an old disk: see [K11](K11-old-controller-disks.md).

**What remains.** A moved shard does not reopen by itself. In history A it moved to D, E and F, and stayed there. In history B, D then continued alone, lost its disk, and registered an empty one. No disk names the last configuration in either, and the highest tail is complete only in A. P2 demands that B stays blocked, so both wait for a salvage.

A server that the log never saw may also be one of [an earlier bootstrap](N1b-nodes-without-bootstrap-id.md). The recovery lists the responding servers when it asks for `--servers`, and takes them as this cluster's.

A drain or decommission after the end of the surviving log is forgotten, and the server receives replicas again. A view of level 1 has no drain states, so no surviving disk tells it from a server that was undrained just before the outage. No entry is affected; repeat the command.

**Tests.** `Level1DiskScenarioTest`; `forcedRecoveryReopensTheMovedShard` and `forcedRecoveryKeepsADrainThatTheControllerMissed` are expected to fail.
