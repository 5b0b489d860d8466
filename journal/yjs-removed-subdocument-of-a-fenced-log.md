# Deleting a subdocument whose log is fenced left its root `offline`

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** The root's `flush()` never ended.
- **Cause:** The list of lasting refusals lacked `fenced` and `sealed`, so the removed subdocument's edits were retried forever.
- **Fix:** It has them.
- **Failed attempt:** The first fix also added `quota-exceeded`. A tester of it (a model) moved an edited subdocument to another root while over the quota, and the edit was discarded. A quota is temporary, so the root now waits for it.
- **Test:** "the editor's own deletion discards the edits of a fenced log" in `yjs-subdocuments.test.ts`.
