# MC3: `flush()` resolved for unsent edits after a listener's exception

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After one exception in a `doc.on("update")` listener, no later edit was stored, and `flush()` resolved for each.
- **Cause:** Yjs never finishes the cleanup of that transaction, and runs no observer and emits no `update` afterwards. `flush()` assumed that a transaction ends before the next microtask.
- **Fix:** The provider checks that assumption. If it is false, the state is `offline` with an error, and `flush()` fails. Updates that were queued before are still sent.
- **Rejected:** Resetting Yjs's list of transactions would skip the failed one's bookkeeping of subdocuments, whose edits would then count as saved.
- **Cost:** The application must copy the content to a new `Y.Doc` to save it.
- **Test:** `yjs-derived-changes.test.ts`: "flush fails after an update listener has thrown ...".

**Later:** [another design](yjs-unsaved-edits.md) has replaced or completed this.
