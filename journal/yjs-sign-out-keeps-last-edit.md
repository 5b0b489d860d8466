# A sign-out left the last edit in IndexedDB

- **Found by:** an independent tester of the public interfaces (a model).
- **Symptom:** After an edit, `destroy()` and `discardStoredChanges()` in one task, the edit was readable in the database.
- **Cause:** The writer's transaction began a few microtasks after the discard's.
- **Fix:** A discard also drops the writes that are still queued in its page, and the later checkpoints and rewrites of those changes.
- **Rejected:** Ordering the two transactions misses a write that waits for a token or is repeated after a failure.
- **Test:** `yjs-stored-changes.test.ts`.
