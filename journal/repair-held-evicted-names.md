# The proof of a repair loaded every evicted name

- **Found by:** An independent tester (a model), by reading. Nobody has run it out of heap.
- **Cause:** `RedundancyCheck` copied all of a replica's [deleted names](deleted-names.md) into a table, at 64 bytes each. Their number has no limit.
- **Fix:** It reads the row of each such name from its page, and counts the rows in one pass.
- **Cost:** A cached read of 4 KiB for each deleted name, on a worker.
- **Test:** `DeletedNamesTest.proofOfARepairCountsTheEvictedNames` tests the result. No test measures the heap.
- **Not fixed:** After a split and a move, one merge of runs collects about 20 bytes for each name of the dropped half, evicted or not, and the next merge of the index files 64. A limit for each merge would have to keep the other changes of the dropped shard, which an erasure expects one rewrite to remove.
