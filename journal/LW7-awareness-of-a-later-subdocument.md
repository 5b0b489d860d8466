# LW7: the awareness keeps its id when a document becomes a subdocument

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** Yjs replaces the `clientID` at the insertion.
- **Still open:** No fix has been tried.
- **Test:** One of `yjs-subdocuments.test.ts` is expected to fail.
