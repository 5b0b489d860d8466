# An offline reload showed nothing after an edit of a subdocument

- **Found by:** an independent tester of the public interfaces (a model).
- **Symptom:** The root was empty, so the page never opened the subdocument. The canvas also lost strokes from before its first token.
- **Cause:** Only a document with changes of its own was stored, and nothing was stored without a subject.
- **Fix:** A stalled subdocument makes its ancestors store themselves too, as does `destroy()`. A checkpoint that saves or remote updates have outdated is written again. Changes [without a subject](yjs-empty-first-token.md) are stored, and the canvas remembers its last token.
- **Test:** `yjs-stored-changes.test.ts` and `canvas-failures.test.ts`.
