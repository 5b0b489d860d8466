# A paused node could still answer

- **Found by:** the project's tests, on commit `6604f41`.
- **Symptom:** `HttpAcceptanceTest.writeToPausedPrimaryHasUnknownOutcome` once got 204 instead of 504.
- **Cause,** inferred: `LocalNode.pause` returned once `kill` had, but a process runs until one of its threads is scheduled to receive SIGSTOP. A stand-in process on a busy core answered after 23 of 60 signals. The test's own failure was not reproduced.
- **Fix:** `pause` waits until `/proc` shows the process as stopped. The stand-in then answered after none of 60.
- **Test:** None fails reliably without the fix, since that depends on the scheduler.
