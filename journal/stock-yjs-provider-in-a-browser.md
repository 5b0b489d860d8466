# In a browser, the stock provider closed a document for good

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Outside `http-yjs-prefixes` it connected, and its disconnect closed the log for every editor.
- **Cause:** The server stops it with a redirect to a snapshot that fails. A browser hides the `Location` of a manual redirect, and the provider then starts at the first entry. The test ran only in Node.js.
- **Fix:** Outside the prefixes, an update or close of the provider's form gets 400 if it has an `Origin` header.
- **Rejected:** The provider ignores every status of that request. Omitting the CORS headers would stop it only on another origin. Refusing that form without `Origin` too would break ordinary producers, whose ids may look the same.
- **Cost:** It still reports `connected` until its first edit. A browser's ordinary producer named `DOC-NUMBER` cannot close the log `.../docs/DOC` with an empty `POST`, or append bodies that look like Yjs updates.
- **Test:** `stock-provider-chromium.test.ts`, which also has the manual's other statements on edits, awareness, failures, duplicates and trims. The test of duplicates corrected the manual: the server searches the first MiB of the last 256 entries, not the last MiB.
