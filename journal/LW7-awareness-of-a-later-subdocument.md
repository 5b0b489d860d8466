# LW7: the awareness kept its id when a document became a subdocument

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** The awareness and the document had different `clientID`s, so a binding took the editor's own cursor for another's.
- **Cause:** Yjs assigns the parent's `clientID` at the insertion, and the subdocument gets no event.
- **Fix:** A setter on a tracked document ignores that assignment, so the document keeps its own id.
- **Rejected:** Following the parent's `subdocs` event fails if the parent has no provider.
- **Test:** `yjs-subdocuments.test.ts`: "the awareness follows the clientID of a subdocument that is inserted later".
