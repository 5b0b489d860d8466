# O3, O9: Moves to a server with a low disk never ended

- **Found by:** the independent tester of the operator's tools (a model).
- **Symptom:** A server that had missed the deletes that cleared a full cluster stayed a learner for good, with the deleted entries on its disk (O3). A decommission never ended if one other server had a low disk (O9).
- **Cause:** A learner with a low disk refuses a planned move, but the planner did not know of disk space, and never withdrew the target. A target also keeps its stale replica, which kept the disk low.
- **Fix:** A `Report` says whether the disk is low. The planner gives such a server only replicas that restore a copy, and cancels its unfinished moves, after which it drops their data. The state holds for `repair-delay`, because the drop itself may end it.
- **Rejected:** Letting a learner drop its replica while it is a target: the primary may already have proposed it as a member.
- **Cost:** One byte per report. A server that has had a low disk receives no planned move for `repair-delay`.
- **Repeated moves:** A server with too little room for a shard tried that move again after each such period. `MoveBackoff` now reports the disk as low for 10 minutes, four times as long after each further failure, unless its headroom grows. `SmallDiskScenarioTest` shows it.
- **Test:** `FullDiskScenarioTest.WithLowDisk`, and `PlannerTest.lowDiskCancelsAMoveButStillRestoresACopy`.
