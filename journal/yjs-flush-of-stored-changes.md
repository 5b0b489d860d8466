# `flush()` resolved while a stored change was unsaved

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Offline, with one record in IndexedDB, `flush()` resolved, so the documented sign-out discarded the edit.
- **Cause:** The restored update waited for the log's content, so Yjs emitted no event, and the progress had no change; see [one record of what is saved](yjs-save-record.md). `flush()` also stopped waiting for IndexedDB and the token after 2 s.
- **Fix:** Each restored record is a change. `flush()` and `hasUnsavedChanges`, also those of an ancestor, wait until each record is restored or known to be another's.
- **Cost:** `hasUnsavedChanges` is true for the moment in which IndexedDB is read.
- **Test:** `yjs-stored-changes.test.ts`, and seed 14 of the [invariant test](yjs-save-invariant.md).
