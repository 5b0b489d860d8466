# An optional snapshot kept an edit from ever being saved

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** Behind an uplink of 100 kB/s whose connections lasted 12 s, an edit of 6 bytes in a document of 2 MB was still `saving` after 150 s and 14.5 MB of uploads.
- **Cause:** A log's writes are in order, the snapshot was first, and its upload began again on each connection.
- **Fix:** The upload is aborted once an edit has waited for 2.5 to 5 s, or that long after its provider has ended. The next snapshot of that provider is due after four times as many updates.
- **Rejected:** Saving the edits first at the load. An editor who leaves after one edit would then store no snapshot, and later edits would wait all the same.
- **Cost:** An editor on a slow link stores fewer snapshots.
- **Test:** "an upload that never ends does not block the edits behind it" in `yjs-snapshots.test.ts`.
