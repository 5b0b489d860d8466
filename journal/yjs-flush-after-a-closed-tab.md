# `flush()` ignored the offline edit of a tab that had closed

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** Two tabs had one document open, and the network failed. The user edited in one and closed it. The other's `flush()` resolved at once, so the documented sign-out destroyed the edit.
- **Cause:** A provider read IndexedDB only at its start and when its client connected, and only the first read delayed a `flush()`.
- **Fix:** Each `flush()` reads the records of the document and its subdocuments again, beside its wait for the own edits, and then waits for what it has found.
- **Cost:** One read of IndexedDB for each `flush()`. It may append again what an open tab is still saving.
- **Failed attempt:** The subdocuments first read one after the other, each with a scan of its own, which a tester of the fix (a model) showed to be quadratic.
- **Limit:** `hasUnsavedChanges` is synchronous, and includes such an edit only after one of those reads.
- **Test:** "a flush waits for the edit ... that another tab has left" in `yjs-stored-changes.test.ts`.
