# MS4: a stop hung while flushes waited for disk space

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** A backup whose disk another process had filled exceeded its 25 s after SIGTERM, and exited with 1.
- **Cause:** Since [MS1](MS1-full-disk-stops-a-flush.md), a flush waits. With four waiting memtables the log submitted no batch, not even that of the stop.
- **Fix:** The last batch ignores that limit, since it freezes no memtable.
- **Cost:** None measured.
- **Test:** `FullDiskTest.storageClosesWhileWaitingFlushesDelayItsSyncs`.
