# GS6: `admin erase` times out if its index merge finds a corrupt section

- **Found by:** an independent tester of the storage and recovery fixes (a model).
- **Symptom:** On an idle server, the first command times out. A second one succeeds.
- **Cause:** The merge reports the damage, but its repair needs a checkpoint, which only the scrub requests.
- **Fix:** Each second, the storage requests a checkpoint if a damaged index waits only for one. That also covers a scrub whose checkpoint came during a merge, or while the disk had no room.
- **Cost:** One checkpoint for each repair.
- **Test:** `EraserTest.passCompletesIfItsMergeFindsACorruptIndexOnAnIdleServer`.
