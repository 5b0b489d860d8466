# C1: Saved Yjs edits were hidden after a delete and a compaction

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A tab stayed open while its document was deleted, written again and compacted. Its next 10 edits were `saved`, and a reload had none.
- **Cause:** The tab took any snapshot for a replacement of all earlier entries, so it did not notice that the predecessors of its edits were gone.
- **Fix:** A snapshot names the entries that it was made from. A tab accepts the removal of only those, and otherwise reads the log again and sends what it lacks.
- **Rejected:** Reading the log again after every trim needs no format, but shows `offline` at each compaction.
- **Cost:** The marker of a snapshot has two more numbers.
- **Test:** `yjs-provider.test.ts`: "an edit is saved after the log was deleted, written again and compacted".
