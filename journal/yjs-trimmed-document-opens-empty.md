# A trimmed document opened empty and saved

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After a trim one entry past the confirmed snapshot, a provider showed 0 of 125 characters as `saved`. `compact()` then replaced the snapshot that had 100 of them.
- **Cause:** The reader refused only a snapshot that failed to decode, and took the retained entries for the document if no snapshot reached them.
- **Fix:** Such a read fails with `incomplete`; see [the trust in a read's start](yjs-whole-documents.md). An open editor that has read all trimmed entries stores a snapshot for them.
- **Rejected:** Opening if no update waits for a predecessor. Entries that set other keys of a map have none.
- **Cost:** An editor used to repair such a log by appending its whole state. A reader cannot tell that entry from any other, so the repair is now a snapshot, and has its limit of 10 MiB.
- **Test:** `yjs-whole-documents.test.ts`, and seed 7 of the [invariant test](yjs-save-invariant.md).
