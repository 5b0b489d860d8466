# JC5: `gemlog read --follow` ran out of heap

- **Found by:** an independent tester of the Java client and the CLI (a model).
- **Symptom:** With a paused consumer and entries of 5 MiB, the command printed the JVM's error as data and exited with 3.
- **Cause:** Its queue was limited to 64 entries of any size, and the JVM writes to standard output by default.
- **Fix:** The queue also ends at 1 MiB, and the JVM writes to standard error. The JVM still exits with 3 if a heap is ever exhausted.
- **Test:** `EntryQueueTest`.
