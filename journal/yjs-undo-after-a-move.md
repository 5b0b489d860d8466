# One undo erased everybody's text in a moved subdocument

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A subdocument moved while one character was unsaved. The next undo deleted all of its text, for every editor.
- **Cause:** The old instance's state was applied to the new one without an origin, which a default `Y.UndoManager` records as the user's edit.
- **Fix:** That update has the tracker as its origin. The provider's other updates had one already.
- **Cost:** The unsaved character cannot be undone after the move, like the saved ones.
- **Test:** `yjs-whole-documents.test.ts`.
