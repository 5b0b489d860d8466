# T13: a merge of property runs could halt a server with ENOSPC

- **Found by:** an independent tester of the storage fixes (a model), who saw one halt and could not repeat it.
- **Symptom:** A server stopped while properties filled its disk.
- **Cause:** Three were found by reading, and which one caused that halt is unknown. A merge's output counts as free space, so appends continued while a property merge of any size took all but 16 MiB. Unlike a merge of runs, it treated a full disk as a failure. And the estimate of a flush omitted its property run.
- **Fix:** A property merge above half of the working reserve starts only if it would not exhaust the disk, and is abandoned once only that half and the pending flushes fit. A failed write on a full disk abandons it too. The estimate counts properties twice.
- **Cost:** A disk counts as full earlier, by the size of the unflushed properties.
- **Test:** `FullDiskTest.propertyMergeThatRunsOutOfSpaceIsAbandoned`.
