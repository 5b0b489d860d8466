# A root was `saved` while an unopened subdocument's edit was only in IndexedDB

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** An application opens subdocuments on demand. A user added one offline, typed in it and reloaded. Online again, the root was `saved` and its `flush()` resolved, so the documented sign-out destroyed that edit.
- **Cause:** A parent knew only the subdocuments in memory, and read only its own log's records.
- **Fix:** Each record names the logs of its ancestors. After its load, a provider gives each such log that has no provider a hidden one, which counts as a subdocument until it has saved the records. The records of a removed subdocument now go once its changes are saved, or an ancestor could append them to a log that has been deleted since.
- **Rejected:** Listing the unsaved subdocuments in the parent's checkpoint. It is written up to 10 s after the edit, so a crash would separate the two. Staying `offline` while that log refuses the changes: the user may have no way to open it, so the parent emits `error` and keeps the records.
- **What a tester of the fix (a model) then showed:**
  1. Records lacked their ancestors if the document became a subdocument after its edit, or if another page had opened it by itself. A new parent now rewrites them, and a checkpoint keeps the ancestors of the records that it replaces.
  2. A hidden provider started hidden providers of its own, and took their refusal for its own. It now starts none.
  3. A log that was trimmed without a snapshot kept the root's `flush()` waiting for ever. It is now reported like a refusal.
  4. The records of a removed subdocument also went if its changes were discarded instead of saved.
  5. The successor of a deleted root saved its subdocuments. A record now names each ancestor with its `createdAfter`.
- **Cost:** Each open and reconnect lists the keys of the database, and reads one record for each writer. Providers that open together share that scan. The hidden provider keeps deleted content, so it may read all of its log. The records of 0.3.0 name no ancestor, so [only some are found](yjs-subdocument-records-of-0-3-0.md).
- **Test:** `yjs-stored-changes.test.ts`.
