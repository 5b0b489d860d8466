# A snapshot changed embeds and format attributes

- **Found by:** an independent tester of the leads (a model).
- **Symptom:** An unpaired surrogate became U+FFFD, and a key `__proto__` was dropped.
- **Cause:** Version 1 of Yjs's encoding, which the entries use, stores those values as JSON, and version 2 in lib0's format.
- **Fix:** The encoder watches for such a value, and then uses version 1, with a flag.
- **Rejected:** Version 1 for all documents: no provider of 0.3.0 could read any snapshot.
- **Cost:** A provider of 0.3.0 reads the log instead of such a snapshot, and stays `offline` if that is trimmed.
- **Test:** `yjs-whole-documents.test.ts`.
