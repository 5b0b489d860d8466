# T4: erasure stopped behind a merge of property runs

**Found by** an independent tester of storage (a model).

**Symptom.** With 390 MiB of properties on disks of 1,250 MiB, `admin erase` timed out, and entries that were deleted later stayed on disk.

**Cause.** A pass ends by merging all property runs at once, but the server kept free only the size of its largest ordinary run. The pass waited for space, and no later pass started.

**First fix.** If the merge cannot start, the next requested pass supersedes the waiting one and erases entries. No pass counts as complete before the merge.

**Undone (F11).** Keeping free the size of all property runs let every pass end. But an independent tester of that fix (a model) showed that it exhausted the disks of an upgraded cluster, and that deletes no longer restored appends.

**Second fix.** Property runs are derived data, so a pass without room deletes them, and they are rebuilt. Their former size stays reserved until then, so the state of the disk does not change. It waits while a chunk is damaged, since a property run may then hold a last copy.

**Cost.** On such a disk, each pass scans all runs, and until then a read of uncached properties scans the log's entries. A restart forgets the reservation.

**Tests.** In `FullDiskTest`: `erasureCompletesOnADiskThatPropertiesHaveFilled`, `erasureOfPropertiesNeitherFreesNorExhaustsAFullDisk` and `entriesAreErasedWhileThePropertyRunsHaveNoRoomToMerge`.
