# Appends timed out if all servers lacked inodes

- **Found by:** An independent tester of the [fix for one such server](flush-without-inodes.md) (a model).
- **Symptom:** Appends got 503 or 504, and nothing named the disks.
- **Cause:** Only the free bytes made a disk count as full.
- **Fix:** A disk also counts as full once a checkpoint or the write-ahead log has waited 4 s for space. It remains a stall, so a single such server still leaves its shards.
- **Wrong guess:** That this would suffice. An append waited for the flushes to free memory before it reached the test for a full disk, and was then refused as overload. That also applied to a disk that another process had filled. Such an append now skips the wait. It takes the ordinary path, so a retry of a stored append still gets its receipt.
- **On real processes:** Three servers shared a volume without inodes. In one run, 14 appends of 1 MB succeeded and the other 2,295 got 507. Ten seconds after the inodes were freed, an append succeeded.
- **Limits:** Appends of the first 6 s wait, and those that already have a record wait until the disks recover.
- **Test:** `FullDiskScenarioTest.clusterWithoutInodesRefusesAppendsAsFull`.

## The last inode

An independent tester of the fix (a model) showed that a server halted if a new segment of the write-ahead log took the last inode. The segment's entry in the manifest is a second file, and only the first one's failure was handled. The simulated disk fails every creation, so it never got that far. Both files are now deleted, the entry first, and the creation is repeated. `FullDiskTest.segmentThatTakesTheLastInodeIsCreatedAgainLater` is the test.
