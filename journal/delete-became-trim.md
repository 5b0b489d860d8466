# An acknowledged delete only trimmed

**Found by** an independent tester of the new features (a model).

## Symptom

After 13 HTTP forks to long names, the `DELETE` of their source got 204 and left the log. Its snapshots had lost their bytes, so every export failed.

## Cause

Every reset with over 1 KiB of properties could be shortened to a trim, on the assumption that a delete is small. A delete that reserves its name keeps the list of forks.

## Fix

Only a reset that does nothing but trim is shortened, and `WriteApplier` asserts that a delete leaves no log.

Such a log of 0.3.0 still exists, without entries, and can be deleted again. Reads omit its snapshots without bytes. Removing such a row no longer deletes its slot, which a later snapshot may have taken.

## Rejected

Deleting those logs at the upgrade: they may have been written since.

## Test

`LogStartScenarioTest.deleteThatKeepsLongLinksRemovesTheLog`, `ArchivedLifecycleScenarioTest.logWhoseDeleteOnlyTrimmedHasNoSnapshotWithoutBytes`.
