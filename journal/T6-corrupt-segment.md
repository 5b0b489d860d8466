# T6: a corrupt block made a whole segment unsalvageable

**Found by** an independent tester of storage (a model).

**Symptom.** A witness had one corrupt block, and both members lost their disks. The shard stayed fenced, `admin salvage` was refused, and the status advised giving up the witness's disk.

**Cause.** The recovery retried the segment for ever, and a salvage could not pass a block.

**Fix.** Once every segment that continues the replica has been unreadable for 10 s, the recovery reports itself incomplete, and keeps trying. A salvage takes each unreadable record from another segment, or leaves a gap. A holder reads the intact blocks of a damaged chunk.

While a member runs, the witness [replaces the block](T7-corrupt-witness.md).

**Test.** `CorruptSegmentScenarioTest`.
