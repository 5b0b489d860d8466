# RV3: a salvage applied a record that only a handoff's learner kept

- **Found by:** the developer (a model), in the simulator, from a review's lead (a model). It was a regression of [KC2](KC2-handoff-waits-for-a-boundary.md).
- **The lead:** Writes might commit without a boundary if the old primary fails during a handoff. They do not: the epoch's first commit waits for that server or its removal, and the removal makes writes wait (`writesWaitForTheBoundaryIfTheOldPrimaryFails`).
- **Symptom:** A learner received a record that the backups did not, and failed during the handoff. The new primary acknowledged another entry at that number. After the loss of all three members' disks, the salvage returned the learner's.
- **Cause:** No boundary was recorded if all holders were members, although a learner takes part in a salvage.
- **Fix:** A new primary records its boundary whenever the shard has a learner. Writes still wait only if a holder is not a member.
- **Rejected:** Waiting in this case too is KC2: three healthy members would accept no write while the controllers are down.
- **Cost:** One more decision after a handoff during a move, for which no request waits.
- **What remains:** If the controllers fail between the two decisions and until all members' disks are lost, the boundary is missing, as in [GH2](GH2-replaced-delete-before-append.md).
- **Test:** `HandoffSalvageScenarioTest`.
