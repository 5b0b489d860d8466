# An early edit of a subdocument reused ids

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** With the application's `subdocs` listener before the root's provider, an edit of a moved subdocument showed as `saved` and was never stored.
- **Cause:** Yjs gives each new instance its parent's `clientID` before that event, and the provider replaced it in its own, later listener. The second instance's edit had the ids of the first one's, so the log seemed to have it.
- **Fix:** Added subdocuments get their guard in `beforeObserverCalls`, before the assignment. A provider also guards its ancestors, which may have none of their own.
- **Rejected:** Moving our listener to the front would not cover a root without a provider.
- **Test:** `yjs-whole-documents.test.ts`, and seed 13 of the [invariant test](yjs-save-invariant.md).
