# Offline edits vanished after the site's data was cleared

- **Found by:** an independent tester of the public interfaces (a model).
- **Symptom:** Five edits after the clearing were in IndexedDB, yet gone after a reload, with `saved` and no error.
- **Cause:** They depended on the cleared ones, and an update that waits for its predecessor counted as no change; see [one record of what is saved](yjs-save-record.md).
- **Fix:** An open page stores its document again when the database closes, and when a write finds the oldest record missing, as after another tab's `discardStoredChanges`. A restored update without its predecessor is appended, where it may yet be completed, and reported as `incomplete`.
- **Rejected:** The first fix reopened the database once, in the `close` event. It passed the tester's script, because a later edit wrote again. The invariant test failed in 6 of 32 seeds: Chromium aborts that `open`, in 8 of 8 trials. It is now repeated.
- **Cost:** One key lookup in a write while an earlier change is unsaved.
- **Test:** `yjs-stored-changes.test.ts`, and seed 17 of the [invariant test](yjs-save-invariant.md).
