# MY5: a viewer stayed `offline` after a move, and can show other formatting

- **Found by:** an independent tester of the Yjs provider's fixes (a model).
- **Symptom:** A subdocument moved directly after Yjs had deleted redundant format marks in it. The viewer's `flush()` never ended.
- **Cause:** The new instance got those deletions, but not the [record](J3-J4-changes-derived-from-remote-updates.md) that they are no edit.
- **Fix:** A provider inherits that record from the previous instance or provider.
- **Still open:** A viewer cannot store its cleanup. If text later arrives between the deleted marks and no editor has made the same cleanup, it shows that text without its format until a reload. No fix has been tried. Skipping every cleanup would avoid it, but would leave redundant marks in all documents.
- **Tests:** `yjs-derived-changes.test.ts`: "a viewer stays saved if a subdocument moves ...". "a viewer keeps format marks whose text arrives later" is expected to fail.

**Later:** [another design](yjs-unsaved-edits.md) has replaced or completed this.
