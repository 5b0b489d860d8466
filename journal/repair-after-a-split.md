# A corrupt block was never repaired after a split

- **Found by:** an independent tester of the core (a model).
- **Symptom:** One flipped bit on a server that had kept the quieter half of a shard was never repaired, beside two intact copies. The status advised `declare-lost`.
- **Cause:** Both halves share runs, so the damaged chunk's range ended at a sequence of the busier half. A source supplies only what it has committed, so every one refused.
- **Fix:** The range ends at the highest sequence that this shard had stored when it first reported the chunk. It must not follow later commits, since the range identifies a repair's progress.
- **Test:** `SplitTest.aDamagedRangeEndsAtTheCommitSequenceOfItsHalf`. On real processes the repair took 0.3 s.
