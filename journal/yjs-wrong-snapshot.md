# An editor's wrong snapshot hid saved edits

- **Found by:** independent testers of the features and of the leads (models).
- **Symptom:** After an earlier snapshot's bytes were stored at the log's end, new providers lacked the later edits and were `saved`. In a trimmed log they stayed so although a later entry lacked its predecessor.
- **Cause:** Only a missing predecessor raised a doubt, and only an untrimmed log had a fallback.
- **Fix:** The fallback is the confirmed or lowest snapshot, and every editor's snapshot is compared with the entries in the background. The options and costs are in [the trust in a read's start](yjs-whole-documents.md).
- **Test:** `yjs-whole-documents.test.ts`.
