# A wrong snapshot's deletion was appended

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** A user opened a document from a snapshot with a deletion that no entry had, typed, and left before the [check](yjs-whole-documents.md) ended. On their return the provider appended that deletion, and saved text was gone for everyone. A reconnect did the same, and so did any edit from before the load.
- **Cause:** A Yjs deletion has no author. The difference between a document and its log has all of the document's deletions, and so has a checkpoint.
- **Fix:** `UnverifiedContent` holds those that a document has from an unchecked snapshot, until a trusted read shows them. The sender omits them from every update, and a record in IndexedDB names the ones that it has. A record that is restored after the load is applied without them. A document that has applied wrong ones saves its edits, and ends with `wrong-snapshot`.
- **Rejected:** A checkpoint for display only, with the user's updates beside it. That covers neither a reconnect nor an edit from before the load.
- **Cost:** Until the check ends, each update is decoded once more for IndexedDB and once for its append. Such a record waits for the load, for up to 2 s. Its insertions were [fixed later](yjs-unverified-insertions.md).
- **Test:** `yjs-wrong-snapshots.test.ts`.
