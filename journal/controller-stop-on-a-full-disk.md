# A controller with a full disk did not stop

- **Found by:** An independent tester of the [fix for full disks](write-ahead-log-on-a-full-disk.md) (a model).
- **Symptom:** After SIGTERM, the controller took 25 s and exited with 1.
- **Cause:** The stop waited until its log was durable, and the log waited for space.
- **Fix:** `FrameFile.close` ends at the next write that finds the disk full, within a second. No message depends on an unsynced update, so losing it equals a crash, and the stop counts as successful.
- **The same mistake elsewhere:** A server's stop waits for none of its small files.
- **Test:** `FullDiskScenarioTest.controllerWithAFullDiskStopsAtOnce`.
