# The reservation of a deleted source was wrong in five ways

**Found by** an independent tester of the new features (a model).

## Symptom

It ended once the 16 latest forks were gone, although older ones existed. A fence erased it, `absent=empty` ignored it, and it outlasted a prefix deletion. Repeating a complete fork failed once its source was deleted.

## Cause

The source had one list of 16 names. A fence replaced all properties of an absent name. The append and the sweep did not look at absent names.

## Fix

A source has 64 lists, of up to 64 names and 3 KiB each, and a fork's name selects one. A full list drops its deleted forks. If it is still full, the source stays reserved until Java or the command deletes it. A link is retried after a conflict, and a fork that cannot be read counts as existing.

A fence keeps the links. An append with `absent=empty` expects that the name is not reserved, and a prefix deletion makes a second pass over the absent names. A repetition whose source is absent is compared with the target's origin.

## Rejected

One property for each fork: nothing would bound them without reading all.

## Cost

A prefix deletion scans each shard's names once more. An append with `absent=empty` has one more condition, which names that 0.3.0 reserved do not fail.

## Test

`fork-lifecycle.test.ts`, `ForkQuotaScenarioTest.reservationOutlastsAFenceButNoPrefixDeletion`.
