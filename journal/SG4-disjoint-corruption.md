# SG4: three corrupt bytes in three logs were never repaired

- **Found by:** an independent tester of storage (a model).
- **Symptom:** Each replica had one flipped byte, in a different log, and on two of them in the first block of a run. Five logs stayed unreadable, no server repaired anything, and the status advised `declare-lost` for all three.
- **Cause:** A merge loads the next block of every run to compare their keys. A corrupt block thus failed the requests for all lower keys too, so each repair waited for another. The same happened when a cursor reached the block by skipping retired chunks or other sequences, and when a range ended just before it.
- **Fix:** The exception carries a lower bound: the previous block's last key, or the section's first hash. `MergingCursor` continues with the other runs up to that bound, and ignores damage beyond the requested range.
- **Rejected:** Opening a run only at its first hash covers only first blocks.
- **Cost:** A query no longer reports damage that it does not reach. The scrub does.
- **Tests:** `CorruptBlockScanTest`. The tester's case passes on real processes.
