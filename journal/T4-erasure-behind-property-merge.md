# T4: erasure stopped behind a merge of property runs

**Found by** an independent tester of storage (a model).

**Symptom.** With 390 MiB of properties on disks of 1,250 MiB, `admin erase` timed out, and entries that were deleted later stayed on disk.

**Cause.** A pass ends by merging all property runs at once, but the server kept free only the size of its largest ordinary run. The pass waited for space, and no later pass started.

**First fix.** If the merge cannot start, the next requested pass supersedes the waiting one and erases entries. No pass counts as complete before the merge.

**Undone (F11).** Keeping free the size of all property runs let every pass end. But an independent tester of that fix (a model) showed that it exhausted the disks of an upgraded cluster, and that deletes no longer restored appends.

**Undone (GS5).** Property runs are derived data, so a pass without room deleted them and reserved their size for a rebuild. A further tester (a model) restarted the server meanwhile. It forgot the reservation, overfilled its disk in 4 of 9 runs, and halted in one.

**Fix.** The rebuild is back. The checkpoint that drops the property runs also stores their size, so no restart can separate the two. A server of an earlier commit ignores that field. Nothing is deleted while a run is damaged, since the property runs may then hold the last copy of some properties.

**Cost.** On such a disk, each pass reads all runs once, no run is rewritten meanwhile, and reading a log's properties scans its entries.

**Tests.** `FullDiskTest`. One of them cuts the power after each disk operation of the pass.
