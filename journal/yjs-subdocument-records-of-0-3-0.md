# A sign-out discarded a subdocument's offline edit from 0.3.0

- **Found by:** an independent tester of the Yjs provider (a model).
- **Symptom:** A page of 0.3.0 left an offline edit of a subdocument. The upgraded page opened only the root, whose `flush()` resolved, and the sign-out discarded the edit.
- **Cause:** A record of 0.3.0 [names no ancestor](yjs-unopened-subdocument.md).
- **Fix, in part:** A parent also saves such a record if a segment of its log's name is the `guid` of one of its subdocuments, as in the manual's example.
- **Not fixed:** Any other name, as in the tester's script, and a subdocument whose direct parent is not open. Nothing that the browser has stored relates those logs to the root.
- **Rejected:** Saving every record of 0.3.0 through any provider. Those records name no cluster either, so a page with two clusters would store a document in the wrong one, and then remove its records. Keeping them at a sign-out would leave the document on a shared computer.
- **Cost:** While this user has records of 0.3.0 for other logs, `hasUnsavedChanges` is true and `flush()` waits until the document has loaded.
- **Tests:** "what release 0.3.0 has left" in `yjs-stored-changes.test.ts`, of which the second is expected to fail.
