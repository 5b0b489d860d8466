# An interrupted `gemlog append` did not report its count

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** After SIGINT or SIGTERM, the command exited without saying how many lines the log had.
- **Cause:** Only the handler of exceptions reported them.
- **Fix:** A shutdown hook prevents further batches, waits up to 2 s for the one that was sent, and prints the same report.
- **Rejected:** Printing the count at once. With a busy input, a batch is nearly always in flight, so the count would seldom be exact.
- **Test:** `LogCommandsTest.terminatedAppendReportsItsLines`.
