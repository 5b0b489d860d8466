# T4: erasure stopped behind a merge of property runs

**Found by** an independent tester of storage (a model).

**Symptom.** With 390 MiB of properties on disks of 1,250 MiB, `admin erase` timed out, and entries that were deleted later stayed on disk.

**Cause.** A pass ends by merging all property runs at once, but the server kept free only the size of its largest ordinary run. The pass waited for space, and no later pass started.

**Fix.** The server keeps free the size of all property runs, if that is larger. If the merge still cannot start, the next requested pass supersedes the waiting one and erases entries. No pass counts as complete before the merge.

**Cost.** Properties can count three times against the disk instead of twice, so a disk that holds mostly properties is full sooner.

**Tests.** `FullDiskTest.erasureCompletesOnADiskThatPropertiesHaveFilled` and `entriesAreErasedWhileThePropertyRunsHaveNoRoomToMerge`.
