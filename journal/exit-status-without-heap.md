# A command without heap exited like a conflict

- **Found by:** An independent tester of backups (a model).
- **Symptom:** A command that ran out of heap exited with 3. A script then takes an append for refused, although its outcome is unknown.
- **Cause:** `-XX:+ExitOnOutOfMemoryError` has that status, and no option changes it.
- **Fix:** The launcher has the JVM kill itself, so the status is 137, as when the kernel ends a process without memory. Servers and controllers keep 3.
- **Rejected:** Catching the error, which any thread can swallow. `CrashOnOutOfMemoryError`, which writes a report and a core file, or else exits with 1, "had no effect".
- **Test:** `LauncherTest.commandWithoutHeapDoesNotExitLikeAConflict`.
