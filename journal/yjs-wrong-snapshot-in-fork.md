# A wrong snapshot hid saved edits in a fork

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** In the fork of a trimmed document, a snapshot with a deletion that no entry had hid a saved edit from every editor. Each was `saved`, and `compact()` failed from then on.
- **Cause:** The inherited snapshot is only a [`base`](yjs-whole-documents.md), and the check silently accepted any surplus beside it, as content that the base might lack.
- **Fix:** A surplus that only deletes what the retained entries inserted cannot come from a trimmed entry, so that snapshot is replaced. Any other surplus emits `incomplete`.
- **Rejected:** Replacing a snapshot that also inserts content, or deletes some of the base. It may be the last copy of trimmed entries, and a deleted parent or a concurrent `Y.Map.set` deletes later content too.
- **Cost:** Such a snapshot stays, and `compact()` fails for its log. Its deletions [are not appended](yjs-unverified-deletions.md).
- **Test:** `yjs-wrong-snapshots.test.ts`.
