# `compact()` misjudged whether a fork was trimmed

- **Found by:** independent testers of the clients and of the features (models).
- **Symptom:** A compacted document that was forked away, deleted and forked back lost its content at the next `compact()`. For the fork of a recreated document, `compact()` confirmed an editor's empty snapshot.
- **Cause:** The reader took a first entry at `createdAfter + 1` for the beginning, and any other for a trim. A fork breaks both rules.
- **Fix:** It asks the server's `Gemlog-Log-Start` whenever the first entry is not 1; see [the trust in a read's start](yjs-whole-documents.md).
- **Cost:** A recreated or forked document without a snapshot takes two more round trips to open.
- **Test:** `yjs-whole-documents.test.ts`, and seed 10 of the [invariant test](yjs-save-invariant.md).
