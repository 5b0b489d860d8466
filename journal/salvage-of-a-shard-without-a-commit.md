# The simulator refused a salvage of a shard that had never committed

- **Found by:** seeds 61001634 and 61001892 of `e01890c3`.
- **Symptom:** Faults began before a shard's first commit, and the view of one of its servers was lost. The shard asked for `admin salvage` instead of `admin reopen`, although a disk had survived.
- **Cause:** The audit was wrong. After a lost view, the recovery refuses to reopen from empty replicas, because servers that have dropped a moved shard send the same inventories. `staleControllerWithOutdatedViewsBlocksTheMovedShardAndDeletesNothing` shows that case, in which a reopening would reuse entry numbers.
- **Change:** The audit accepts the salvage only if it would have accepted the confirmation, and no primary has ever sent a commit or a floor of that shard or its parent. Both seeds then pass on that commit.
- **Rejected:** Asking for the confirmation. `admin reopen --all` would then empty a moved shard. The salvage costs a shard without a commit only its seal.
