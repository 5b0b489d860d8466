# A refused write destroyed a fork that was being copied

**Found by** an independent tester of recorded histories (a model).

## Symptom

A snapshot, a discard or a conditional append got a 4xx status, and the fork to that name then failed for good. The first edit of such a name failed as `deleted`, and the provider erased it.

## Cause

`PendingTail` deleted the staged log before the write was decided, and that delete changed the name's identity.

## Fix

[The write is decided first](unfinished-forks.md), and a discard keeps the identity. A trim or a fence no longer discards the copy.

A tester of this fix (a model) then lost both a fork and a browser's `appendIf`: the client's empty registration discarded the copy, and the entries failed the same condition. The client now continues from its registration's end, and returns those numbers (`fork-lifecycle.test.ts`). A browser client of 0.3.0 still gets the conflict.

## Cost

A log that replaces a copy starts after its numbers.

## Test

`UnfinishedForkScenarioTest`: `writesThatCreateNothingKeepTheCopy`, `writerThatSawTheAbsentNameCreatesItsLog` and `expiredCopyIsNoDelete`.
