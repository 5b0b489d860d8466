# An unfinished fork reached listings, the feed, snapshots and salvages

**Found by** an independent tester of the new features (a model).

## Symptom

2,100 refused forks stopped all listings, and left busy loops. A copy hid the delete of an empty log from the feed. Java's `getSnapshot` returned its snapshot. After a salvage and a restore it was an ordinary, partial log.

## Cause

Each reader hid staged logs by itself, or not at all. A listing repeated the same page if all of its names were hidden. The feed guessed from the numbers whether a name had been used.

## Fix

A listing continues after the hidden names. A staged log stores the sequence of its name's last visible change, for the feed. Snapshot reads, subscriptions and sealed logs use the hidden state.

A salvage may have lost only a fork's publication. A surviving append to the fork proves that, and publishes it. Otherwise it counts as a lost log, and its storage is freed after the loss is accepted.

## Cost

A complete fork whose last write a salvage lost, and that was not written since, is no longer served in part.

## Test

`UnfinishedForkScenarioTest`; on 0.3.0 the class does not finish with its test of the listing. `ForkSalvageScenarioTest.appendProvesALostPublication` guards the new rule.
