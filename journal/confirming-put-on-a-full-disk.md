# A PUT could not confirm a log on a full disk

- **Found by:** An independent tester of limits (a model).
- **Symptom:** A `PUT` of an existing log got 507 instead of 200. The stock Yjs provider opens a document with that request, although reads are to keep working.
- **Cause:** The gateway tries the creation first, and learns from its conflict that the log exists. A full disk refuses the write before its condition is tested.
- **Fix:** After that refusal the gateway reads the log's state, as it does after a fence, and reports the refusal only if the request needs a write.
- **Rejected:** Deciding the condition at the primary, since a conflict is a record, and takes space.
- **Cost:** One read for each refused creation.
- **Test:** `HttpFullDiskAcceptanceTest`.
