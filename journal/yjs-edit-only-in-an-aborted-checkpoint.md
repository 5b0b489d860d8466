# A reload dropped a small offline edit of a large document

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** An offline edit of 6 bytes in a document of 8 MB was lost by a reload within 50 ms. In a document of 200 kB, so was an edit in the application's `pagehide` listener.
- **Cause:** The checkpoint replaced the edit's record before that was written. The unload aborted the checkpoint, which was too large for [the backup](yjs-writes-aborted-by-unload.md). And the backup's listener was added only with a write, which is too late during `pagehide`.
- **Fix:** The changes that a checkpoint replaces stay in the backup until it has committed, and precede it there. The listener exists from the first provider on, and after `pagehide` each edit is backed up at once.
- **Cost:** None before an unload.
- **Test:** "a small edit survives an unload that aborts its large checkpoint" in `yjs-stored-changes.test.ts`.
