# Offline edits above 10 MiB could not be saved after a reload

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Twelve images of 1 MB stayed `too-large` after a reload, and blocked later edits.
- **Cause:** A checkpoint in IndexedDB merges all transactions, and the sender never divided an update.
- **Fix:** Every update that is not one local transaction is split by halving its structs, or its one item, with the deletions last.
- **Rejected:** Keeping each transaction's record would not save the checkpoints that 0.3.0 has left, or bound the number of records.
- **Cost:** Readers see such a backlog in parts. One value above 10 MiB is still refused.
- **Test:** `yjs-stored-changes.test.ts` and `yjs-whole-documents.test.ts`.
