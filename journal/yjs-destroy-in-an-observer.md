# An offline edit was lost if its observer destroyed the provider

- **Found by:** an independent tester of the Yjs provider (a model).
- **Symptom:** An offline page called `destroy()` from an observer of an edit. After a reload the document was `saved` without that edit.
- **Cause:** Yjs emits a transaction's update after its observers, and `destroy()` had removed the listener by then. Only the copy in memory had the edit.
- **Fix:** `destroy()` in a running transaction first records the document's state as a change, as the constructor does.
- **Rejected:** Deferring the destruction until the transaction ends. The application may create the next provider or destroy the document at once.
- **Wrong guess:** That `client.close()` in an observer had the same effect. Its case of the test passed before the fix.
- **Cost:** Such a call encodes the document once more.
- **Test:** "an offline edit survives a reload if its observer calls" in `yjs-stored-changes.test.ts`.
