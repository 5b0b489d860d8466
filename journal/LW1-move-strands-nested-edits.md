# LW1: the nested edits of a moved subdocument got no provider

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** Destroying the old instance started the restoration within its parent's transaction, which delayed the `loaded` event.
- **Fix:** A destroyed document starts no restoration.
- **Test:** `yjs-subdocuments.test.ts`.
