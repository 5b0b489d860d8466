# A CRC32C took different content for equal

**Found by** an independent tester of the new features (a model).

## Symptom

A snapshot was acknowledged and not stored, and a fork had entries of another source, if the data ended in its own CRC32C.

## Cause

All such records of one size have the same CRC32C, which identified a repeated snapshot and the prefix of a staged fork.

## Fix

The primary compares a snapshot with the stored bytes when the checksums are equal. A staged fork is identified by the SHA-256 of its source's name and identity, and of its last entry with its number and timestamp. A repetition thus reads one entry, where it read the whole prefix.

## Rejected

A SHA-256 in the snapshot's row. Clients of 0.3.0 skip a row with a further field, and stored rows have none.

## Cost

A repeated snapshot is read once. A copy that a client or server of 0.3.0 left unfinished is not continued.

## Test

`UnfinishedForkScenarioTest`: `snapshotWithAnEqualChecksumIsNoRepetition` and `copyOfAnotherSourceWithEqualChecksumsIsNotContinued`.
