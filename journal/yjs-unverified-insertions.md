# A wrong snapshot's insertion was appended

- **Found by:** a developer (a model), by reading, while fixing [its deletions](yjs-unverified-deletions.md).
- **Symptom:** An editor opened from a snapshot with text that no entry had, and reconnected or reloaded after another had replaced that snapshot. It appended the text, even without an edit of its own, and was `saved`. A key of a `Y.Map` could replace a saved value.
- **Cause:** The sender appends the difference between the document and the log, and took every insertion in it for an edit.
- **Fix:** `UnverifiedContent` has the snapshot's insertions too, in memory and in IndexedDB. The sender omits those of each Yjs client that no other change depends on, through its neighbors, its parent, a deletion or a later clock. It also omits what such an insertion deletes in a conflict. The provider then ends with `wrong-snapshot`, once its own entries have come back.
- **What must be appended:** An edit names its neighbors, and may be saved before the check ends. If a neighbor is such an insertion, the edit stays hidden until the log has that id. The options:

  | Option | Verdict |
  |---|---|
  | Omit it | Loses a saved edit |
  | Append it as deleted content | A likely source of such a snapshot is an application that stores its own document with unsaved edits. This would destroy those when they arrive. |
  | Save nothing until the check ends | Delays saves by [seconds](yjs-whole-documents.md#cost), and still leaves an edit that cannot be saved |
  | **Append it** | Chosen. The user saw it and edited it, and the snapshot's author could have appended it. |

- **Wrong guess:** Omitting the insertions seemed enough. But a wrong key of a `Y.Map` deletes a later concurrent value in the editor's document, and that deletion is in no snapshot, so the difference would have had it.
- **Losses that a tester of the fix (a model) then showed:**
  1. An offline edit was in IndexedDB and in the application's snapshot. After a reload it counted as unverified, so it was `saved`, never appended, and gone with the snapshot. A restored record now takes its edits out of the unverified content, and stays until the check has ended.
  2. An edit beside the insertion was saved while the check replaced the snapshot, and stayed hidden, since that sender's copy of the log had the snapshot. A surplus now always loads the document again from a trusted start, whose sender appends what edits depend on until the provider ends.
  3. Wrong content deleted an offline edit, which Yjs collected. It was appended without content, and still replaced its key's saved value. Nothing is now collected in a remote transaction while content is unverified, and a restored update whose parent is already collected is appended as it was stored.
- **Left open, and [fixed later](yjs-save-before-the-snapshot-check.md):** An edit beside the insertion stayed hidden if another editor had replaced the snapshot, and its page closed before its own check ended. Until the check ended, an edit that only such a snapshot and IndexedDB had showed as `saved`.
- **Cost:** Until the check ends, each append tests one clock for each Yjs client of the snapshot. Only a document with such insertions compares its whole content for each append. Not timed.
- **Test:** `yjs-wrong-snapshots.test.ts`. Nine of its new cases failed before.
