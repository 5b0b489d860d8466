# A log that was forked back looked untrimmed

**Found by** an independent tester of the new features (a model).

## Symptom

A compacted document was forked away, deleted and forked back. A further fork lacked its snapshot, an unconfirmed snapshot replaced the only copy of its content, and `compact()` destroyed it.

## Cause

Its first entry followed the deleted log's last, which `ForkWrite`, `SnapshotRules` and the provider took for the start.

## Fix

The fork inherits the [stored start](log-start.md).

## Test

`LogStartScenarioTest.logThatIsForkedBackStaysTrimmedAndKeepsItsBase`, and `ArchivedLifecycleScenarioTest` for stored logs.
