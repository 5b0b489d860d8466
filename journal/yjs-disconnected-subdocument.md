# A disconnected subdocument left its parent `saving`

- **Found by:** an independent tester (a model), as a lead about a disconnect during the check of a snapshot.
- **Symptom:** After `disconnect()` on a subdocument with an unsaved edit, its ancestors were `saving` without an error until its next `connect()`. The check only widens the window, since an appended edit is unsaved until it ends. Without an edit, the parent was `saved`.
- **Cause:** A parent showed the `error` of a subdocument's provider, and a disconnected provider has none.
- **Fix:** The ancestors are `offline`, with an error that names the subdocument. They also show the errors of a disconnected provider's descendants, which it had hidden.
- **Rejected:** Staying `offline` for an unedited subdocument whose check was interrupted. No edit depends on its snapshot, and the next `connect()` checks it.
- **Test:** "a subdocument that is disconnected during its check" in `yjs-wrong-snapshots.test.ts`.
