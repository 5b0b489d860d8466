# WB9: an edit of a reopened subdocument was `saved`, but not stored

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** A reload lacked the edit in 10 of 10 cases, without any fault.
- **Cause:** Yjs gives each instance its parent's `clientID`. An edit before the load reused ids, and the provider compares only ids.
- **Fix:** A subdocument gets a random `clientID`.
- **Cost:** One more author in a subdocument for each instance that edits it.
- **Test:** `yjs-subdocuments.test.ts`: "an edit of a reopened subdocument is saved before its log has loaded".
