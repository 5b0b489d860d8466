# The second offline reload showed an empty document

- **Found by:** an independent tester of the Yjs provider (a model).
- **Symptom:** On a cluster without tokens, a page whose `getToken` returns "" showed its offline edits after one reload, but not after the next. They returned once it was online.
- **Cause:** Such a page shows only records that are [marked as public](yjs-empty-first-token.md). The reloaded page had reached no server, so it rewrote them without the mark.
- **Fix:** A page without a subject keeps the mark of a record that it has restored. That gives it no claim to unmarked records.
- **Test:** "a page whose cluster accepts an empty token" in `yjs-stored-changes.test.ts`.
