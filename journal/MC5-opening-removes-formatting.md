# MC5: opening a document removed saved formatting

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A bold word became plain for all editors when another one opened the document.
- **Cause:** A load applies the log in several transactions. After each, Yjs deleted the format marks that were redundant in that past state, although later updates put text between them. The provider stored those deletions.
- **Fix:** Only the last transaction of an up-to-date page runs that cleanup.
- **Cost:** Some redundant marks stay until the next formatting of their text.
- **Test:** `yjs-derived-changes.test.ts`: "loading keeps format marks that were redundant ...".

**Later:** [another design](yjs-unsaved-edits.md) has replaced or completed this.
