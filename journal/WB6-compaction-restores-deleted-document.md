# WB6: `compact()` stored a deleted document again

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** The deleted content returned in 40 of 40 recreated documents, and replaced a saved title in 18.
- **Cause:** The snapshot came from a copy that had followed the log across its deletion.
- **Fix:** If the log lacks that copy's first entries, the snapshot comes from a new read.
- **Cost:** One `HEAD` per compaction.
- **Limit:** A deletion during the compaction is concurrent with it, and the snapshot can follow it.
- **Test:** `yjs-backlog.test.ts`: "a compaction after a deletion keeps only the new content".
