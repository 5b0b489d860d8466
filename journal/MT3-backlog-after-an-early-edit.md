# MT3: a small edit from before `connect()` makes a later backlog unsavable

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** After a title and then 12 images of 1 MiB during an outage, the provider stays `offline` with `too-large`, and the log gets nothing.
- **Cause:** A connection's queue starts empty. It cannot complete the log, so the sender falls back to the whole difference in one append.
- **Still open:** No fix has been tried. `connect()` could queue the document's state, and the sender could reduce that to what the log lacks. That changes the path of every reconnection, and there was no time for an independent test of it.
- **Test:** One of `yjs-backlog.test.ts` is expected to fail.

**Later:** [another design](yjs-unsaved-edits.md) has replaced or completed this.
