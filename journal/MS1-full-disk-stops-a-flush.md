# MS1: a flush stopped the server if another process filled the disk

- **Found by:** a review of the documented limits (a model), and reproduced on real processes by a developer (a model).
- **Symptom:** The server halted with `writing a checkpoint failed: No space left on device`. An index merge and the creation of a write-ahead segment did the same.
- **Cause:** They tested the free space only before they began.
- **Fix:** If a write fails and the disk is full, the task deletes its files. A flush, checkpoint or segment is tried again each second, once it fits. Other checkpoints pass a waiting flush, since they may free its space. A failed rename or directory sync still stops the server, because a start could find either checkpoint.
- **Cost:** On an almost full disk, an I/O error of these tasks is retried too, since Java does not expose the error code.
- **Later:** The [write-ahead log waits too](write-ahead-log-on-a-full-disk.md).
- **Tests:** `FullDiskTest.backgroundWriteWaitsIfAnotherProcessFillsTheDisk` and `storageClosesWhileAFlushWaitsForSpace`.
