# A half-saved backlog took other editors offline

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** A quota admitted only the first part of 12 MB of offline edits. Every other editor of that fork was then `offline` with `incomplete`, and `compact()` failed.
- **Cause:** `splitUpdate` kept the order of Yjs's encoding, by descending client id, so a part could precede the one that it depended on.
- **Fix:** It first sorts the structs, so that each follows its neighbors, its parent and its client's earlier ones. The deletions stay last.
- **Cost:** One more pass over an update that exceeds 10 MiB.
- **Test:** `yjs-split-update.test.ts`.
