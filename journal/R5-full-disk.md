# R5: a delete on a full disk halted every server

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** At `disk-reserve`, a delete halted every server and freed nothing.
- **Cause.** Flushes and merges needed space that appends had used.
- **Fix.** ea84067 [reserves that space](full-disk.md).
- **Rerun.** On real processes, no server halted, and 0 MiB of the deleted log remained.
- **Test.** `FullDiskTest` and `FullDiskScenarioTest`.
