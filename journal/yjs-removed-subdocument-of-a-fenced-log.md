# Deleting a subdocument whose log is fenced left its root `offline`

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** The root's `flush()` never ended.
- **Cause:** The list of lasting refusals lacked `fenced`, `sealed` and `quota-exceeded`, so the removed subdocument's edits were retried forever.
- **Fix:** It has them.
- **Test:** "the editor's own deletion discards the edits of a fenced log" in `yjs-subdocuments.test.ts`.
