# T4: erasure stopped behind a merge of property runs

**Found by** an independent tester of storage (a model).

**Symptom.** With 390 MiB of properties on disks of 1,250 MiB, `admin erase` timed out, and entries that were deleted later stayed on disk.

**Cause.** A pass ends by merging all property runs at once, but the server kept free only the size of its largest ordinary run. The pass waited for space, and no later pass started.

**First fix.** If the merge cannot start, the next requested pass supersedes the waiting one and erases entries. No pass counts as complete before the merge.

**Undone (F11).** Keeping free the size of all property runs let every pass end. But an independent tester of that fix (a model) showed that it exhausted the disks of an upgraded cluster, and that deletes no longer restored appends.

**Undone (GS5).** Property runs are derived data, so a pass without room deleted them and reserved their size for a rebuild. A further tester (a model) restarted the server meanwhile. It forgot the reservation, overfilled its disk in 4 of 9 runs, and halted in one. A stored reservation has not been tried.

**Tests.** In `FullDiskTest`: `entriesAreErasedWhileThePropertyRunsHaveNoRoomToMerge`. `erasureCompletesOnADiskThatPropertiesHaveFilled` is expected to fail.
