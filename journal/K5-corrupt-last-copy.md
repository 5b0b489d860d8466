# K5: a corrupt block without another copy keeps its shard on one member

**Found by** the simulator. Open.

**Symptom.** Reads that touch the block fail, and no learner can finish its copy. Witnesses give new entries three copies, but the intact older ones stay on one disk. The status's last resort gives up that whole disk.

**Why it is not fixed.** The block's entries are gone. To continue without them, a salvage would have to mark them as lost in each log. The index holds no names, and the names were in the block, so the replica would have to be rebuilt from its intact changes. That was designed only this far, and not built. Dropping the block without a seal would reuse entry numbers.

**What changed.** The status no longer advises `declare-lost` while a stopped server may have a copy.

**Test.** `CorruptLastCopyScenarioTest`, expected to fail.
