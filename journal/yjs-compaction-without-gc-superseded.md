# `compact()` with `gc: false` stored nothing

- **Found by:** an independent tester of the browser client (a model).
- **Symptom:** After a compaction with `gc: true`, one with `gc: false` resolved for the idle document, and the trim that followed destroyed the deleted content.
- **Cause:** It took `snapshot-superseded` for the success of an equal compaction.
- **Fix:** Unless its read began with the other snapshot, it appends an empty entry and compacts again, in up to three attempts.
- **Cost:** That entry. For a closed log, such a compaction fails.
- **Test:** "a compaction without gc replaces one with gc at the same position" in `yjs-whole-documents.test.ts`.
