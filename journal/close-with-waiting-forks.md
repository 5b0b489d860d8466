# Closing a client left its waiting forks incomplete

- **Found by:** an independent tester of the promises (a model), in the [backlog of forks](competing-forks.md) on the day that it was added.
- **Symptom:** A Java client with thousands of waiting forks was closed. About half of their futures never completed. Nothing was lost.
- **Cause:** A fork that ended resumed the next within the same call. After `close()`, that one failed at once and resumed another, until the stack overflowed. `CompletableFuture` swallowed the error, and no fork was left to resume the rest.
- **Fix:** The outermost call runs the resumptions in a loop. Treating `CLOSED` like overload would have covered only that cause of an immediate failure.
- **Test:** `ForkBacklogTest.waitersThatFailAsTheyResumeAllEnd`, which overflows the stack without the fix.
