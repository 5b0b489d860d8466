# K12: a corrupt last batch looks like a torn one

**Found by** a review of the documented limits (a model).

**Symptom.** If the last synced batch of the write-ahead log is corrupt at a start, it is dropped, and the disk stays trusted unless a report has covered that batch.

**Why it is not fixed.** In history A, power fails during the sync of a batch, and the other two disks die: REP9 demands that the shard reopens. In history B, the batch was acknowledged and then corrupted: P2 demands that the shard stays blocked. Both can leave the same bytes. Only a second sync before each acknowledgment could tell them apart, and its own page would have the same problem. Counting every torn batch as damage would give up all disks after each power cut under load.

The next batch, which a rising commit point causes within a tick, exposes the damage. Until then it equals a rollback of one disk by one batch, which loses entries only if every other copy is lost too: see [K1](K1-undetected-rollback.md).

**Test.** `RecoveryTest.tornLastBatchIsDroppedAndNeverReturns`, and that of K1.
