# A server stopped when another process took all free space

- **Found by:** A review of the documented limits (by a model).
- **Symptom:** The server halted if its write-ahead log had to grow before it noticed the full disk, or if the space was freed directly after any failed write.
- **Cause:** A failed write of the log was always fatal. Other writes counted as "disk full" only if the disk was still full afterwards.
- **Fix:** The error's text identifies a full disk or an exceeded quota; the launcher already selects English messages. The log then repeats the whole batch at the same offset each second. Nothing is acknowledged meanwhile, and the stall quarantines the server as any other does. A shutdown does not wait: the next failure stops the process.
- **The same mistake elsewhere:** `FrameFile` stopped the node too, so one vote as an arbiter killed a server with a full disk. It now repeats its frame, also for a controller's log.
- **Wrong guess:** An [earlier entry](MS1-full-disk-stops-a-flush.md) expected a second failure path in every commit. None is needed, since a repeated write is only a slow one.
- **Why a repetition is safe after a failed sync:** It writes every byte of the batch again, and no other batch is unsynced. Any other error still stops the node.
- **On real processes:** A file took all space of a volume that three new servers shared, for 12 s, and large appends followed at once. Before the fix, all three halted in at least two of four runs. With it, in one run, all three waited, and then stored every acknowledged append once.
- **Cost:** None without a failure.
- **Tests:** `FullDiskTest.logWaitsIfAnotherProcessFillsTheDisk`, `flushIsRetriedIfSpaceIsFreedDirectlyAfterItsFailure` and `stopDoesNotWaitForTheSpaceThatTheLogNeeds`; `FullDiskScenarioTest.appendWaitsWhileAnotherProcessHasFilledEveryDisk`.
