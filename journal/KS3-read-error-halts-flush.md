# KS3: a read error halted a server that flushed many deletes

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** "writing a checkpoint failed: damaged data", on a disk whose reads failed.
- **Cause:** A regression of [SG3](SG3-deleted-names-exhaust-the-heap.md). The writer reads its blocks back to derive a large reset table, and treated a read error as a failed write.
- **Fix:** It then stores a table with a wrong checksum. Readers already ignore such a table, and a merge or an erasure rewrites it.
- **Cost:** The space of those deleted logs is freed only after that rewrite.
- **Test:** `ResetTableTest.flushThatCannotReadItsBlocksBackLeavesTheTableToARewrite`.
