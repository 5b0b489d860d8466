# V6: one start on an older copy made the intact disk count as lost

**Found by** an independent tester of the recovery fixes (a model).

**Symptom.** The servers started once on older snapshots of their volumes. With the intact volumes back, every shard stayed blocked and asked for a salvage.

**Cause.** The controllers remembered a replaced disk only if the new one had another id, which a snapshot does not.

**Fix.** They remember the registered disk whenever the new one does not continue it. Two disks with one id can then return, so a disk matches a record only if one of that record's incarnations wrote to it last. `testing/model/check LINEAGE_CHECK` shows that this condition is needed.

**Test.** `ReturningDiskScenarioTest.serviceResumesAfterStartsOnOlderCopiesOfTheDisks`.
