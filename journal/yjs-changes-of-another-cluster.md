# A destroyed provider wrote into a recreated cluster

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A page showed its stored document offline and destroyed the provider. The background save then appended it to the new cluster's log of that name. The old records also came back at each offline reload, and doomed what was drawn on them.
- **Cause:** Only the provider's store compared the cluster's id, and it had stopped. Offline, the latest record decided which cluster was current.
- **Fix:** The id of restored changes stays with the `Y.Doc` until a server confirms it, and every read tests it first. A page that reaches another cluster marks the log's old records, which then need their own cluster's answer to be shown.
- **Rejected:** Deleting the old records: the page may only have been pointed at another cluster for a while.
- **Cost:** Until a page has opened that log in the new cluster once, an offline page still shows the old document.
- **Test:** `yjs-stored-changes.test.ts`.
