# A salvage took a fork's first number for a gap

**Found by** an independent tester of the open leads (a model).

## Symptom

A whole fork survived on a witness. The salvage marked the numbers before it as lost, and a restore left its name empty.

## Cause

An append that skips numbers looks the same after a lost record.

## Fix

A fork or an import that skips numbers is preceded by a record that uses them, which [clients cannot see](unfinished-forks.md).

## Rejected

Recognizing the fork by its properties: a later append can set the same ones.

## Cost

One more record for such a fork, and for each trimmed log of a restore. Records that 0.3.0 wrote to a witness are not corrected.

## Test

`ForkSalvageScenarioTest.numbersBeforeAForkAreNotLostEntries`.
