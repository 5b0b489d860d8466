# A tab of a deleted document discarded another tab's new edits

- **Found by:** an independent tester of the Yjs provider (a model), by reading.
- **Symptom:** A document was deleted and recreated while one tab was offline. A second offline tab, which had never loaded it, made edits and closed. The first tab took those from IndexedDB, learned of the deletion, and removed them with its own.
- **Cause:** A record without a `createdAfter` fitted any log, also one that was deleted before the record was written.
- **Fix:** A provider that finds such a record after its load takes it only once a read has shown that its log still exists.
- **Rejected:** Keeping such records at a deletion. Those that a later page had bound to the deleted log would then store that document again.
- **What remains:** A new offline page that finds records of both kinds shows them as one document, and ends with `deleted`. Its `Y.Doc` still has the content.
- **An attempt at that:** Making such a page wait for the same read. The edits then survived the deletion. But an offline page cannot know of a deletion, so it also hid them in a document that still exists, until it was online. The change was dropped. A fix must show them and keep their records, which the page's checkpoint now replaces.
- **Cost:** One read. An offline tab does not show those edits until it is online.
- **Test:** "an open tab keeps the edit of a tab that never loaded" in `yjs-stored-changes.test.ts`. The expected failure there is "if a new offline page finds".
