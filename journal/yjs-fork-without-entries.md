# A page that waited on a deleted name missed a fork without entries

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** A compacted and trimmed document was forked back to its deleted name. A page that had that name open stayed empty and `saved`.
- **Cause:** The fork ends where the deleted log did, so the subscription had nothing to report, and the check of the start waited for a first entry.
- **Fix:** Until such a name has an entry, its provider lists the snapshots every 3 s.
- **Cost:** That request, only for the name of a deleted log.
- **Test:** "a viewer of a deleted name gets the snapshot of a fork without entries" in `yjs-whole-documents.test.ts`.
