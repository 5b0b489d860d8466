# Fences of absent names escaped max-logs

**Found by** an independent tester of the new features (a model).

## Symptom

Under `max-logs` 5, a tenant fenced 300 absent names.

## Cause

The fence was tested against the quota, but the usage counts only existing logs.

## Fix

Under such a quota, the fence stores an empty [staged log](unfinished-forks.md). Clients do not see it, every primary measures it like any log, and the log's creation takes its place. A delete, or a day without a write, ends it.

## Rejected

Counting every absent name with an epoch: a tenant that fences and deletes its logs would fill its quota for good. Forgetting the epoch would let an old writer in.

## Cost

The epoch itself stays in the index, as that of a deleted log does.

## Test

`ForkQuotaScenarioTest.fenceOfAnAbsentNameCountsAsItsLog`.
