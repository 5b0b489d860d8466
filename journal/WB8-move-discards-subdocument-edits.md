# WB8: a collaborator's move of a subdocument discarded unsaved edits

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** 18 of 19 characters that were typed offline vanished, and the state became `saved`.
- **Cause:** A move or an undo replaces the instance, and Yjs destroys the old one with its provider.
- **Fix:** The root keeps the state of a deleted subdocument that has unsaved changes, and applies it to the next instance with that `guid`.
- **Rejected:** Letting the old provider finish would recreate the log of a subdocument that was deleted for good.
- **Cost:** That state stays in memory with the root.
- **Test:** `yjs-subdocuments.test.ts`: "unsaved edits of a deleted subdocument are saved if it returns".
