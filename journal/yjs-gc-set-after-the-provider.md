# Compaction ignored `doc.gc = false` that was set after the provider's creation

- **Found by:** an independent tester of the clients (a model), by reading the code.
- **Symptom:** After a compaction, an earlier version of the document was empty.
- **Cause:** The provider's second document, from which snapshots are made, copied `gc` only when a read of the log began.
- **Fix:** It copies `gc` and `gcFilter` before it applies each page.
- **Test:** `yjs-derived-changes.test.ts`: "a snapshot keeps deleted content if gc is turned off ...".
