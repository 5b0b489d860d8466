# WB3: edits of a deleted document with subdocuments were saved but unreachable

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** After the deletion, an edit restored only its own log. A reload had an empty root or subdocument.
- **Cause:** Each provider checked only its own log.
- **Fix:** An edit also checks the logs of its ancestors, and a deleted log those of its descendants. `saved` and `flush` wait for these checks.
- **Cost:** One `HEAD` per ancestor and round trip while a subdocument is edited.
- **Test:** `yjs-subdocuments.test.ts`: "an edit of the ... stores the deleted ... again".
