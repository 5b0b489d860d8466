# A primary without inodes kept its shards and refused every append

- **Found by:** An independent tester of the [fix for full disks](write-ahead-log-on-a-full-disk.md) (a model). That fix had introduced it.
- **Symptom:** One of four servers ran out of inodes, with 1.4 GB free. Its shards refused appends for as long as the test ran, while the status showed it as up. Before, it had halted, and the others had taken over.
- **Cause:** The error's text now made a flush wait, but only the free bytes made a disk count as full. Each failed attempt also counted as progress of the flush thread.
- **Fix:** A checkpoint that has waited for 4 s on a disk that is not full is a stall, which quarantines the server until one succeeds.
- **Test:** `FullDiskTest.flushThatLacksSpaceDespiteFreeBytesCountsAsAStall`.
