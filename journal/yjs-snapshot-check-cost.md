# The check of a snapshot delayed the first save by 5 s

- **Found by:** a developer (a model), as the cost of [waiting for the check](yjs-save-before-the-snapshot-check.md).
- **Symptom:** After an open from an editor's snapshot of 260,000 edits that were never compacted, nothing was `saved` for about 5 s, against 30 ms in 0.3.0.
- **Cause:** The check built the whole document again, from 260 pages in sequence. In a profile of that work, Yjs's deletions alone took 1.0 s, and its other integration as much again.

## Fix

The check compares only ranges of ids, and the entries list nearly all of those. It now decodes them without a document, in pages of 10,000, and passes if the snapshot has exactly the listed insertions and deletions. A further deletion is accepted for a value of a key that has a successor, since Yjs deletes those itself. Everything else builds the document as before, so only that ever declares a snapshot wrong.

A pass proves as much as before. The built document has every listed range, and so everything of the snapshot. Its further deletions follow from the same structs, which the reader has integrated too.

| Option | Verdict |
|---|---|
| **Compare the listed ranges first** | Chosen. It [had been rejected](yjs-whole-documents.md#checking-an-editors-snapshot) as the only check, because no entry lists the deletions of a conflict. |
| Decode a page from one buffer | Chosen. V8 allocates a buffer for the first view of each short array, which took 200 ms. |
| `Uint8Array.fromBase64` instead of `atob` | Tried and removed: 230 ms instead of 340, for a second code path in every read. |
| Read the concatenated bytes instead of JSON | Not built, although it would save most of what remains. Without the entries' boundaries, two invalid entries could enclose saved edits as the binary value of one update, and a snapshot without those edits would pass. |
| Count an edit as saved if it depends on no unverified content | Not built. Nearly every edit of a text has a neighbor from the snapshot, and only the entries prove that neighbor. |
| Keep the result of a check in IndexedDB | Not built. It would not help a first open, and would need its own rules for forks and restored clusters. |

## Result

Chromium opened the `automerge-paper` trace with `npm run bench:open`, three times in each of three alternating runs, at a load average of 70 to 140 on 32 cores. These are the milliseconds from the load until `saved`, including the later [comparison of values](yjs-snapshot-with-other-values.md).

| Run | Before | After |
|---|---|---|
| 1 | 4,331, 4,047, 4,542 | 1,885, 1,643, 1,613 |
| 2 | 4,055, 3,905, 3,747 | 1,768, 1,877, 1,549 |
| 3 | 3,737, 3,839, 4,013 | 1,328, 1,431, 1,579 |

What remains is mostly the download and parsing of the entries as JSON, so the 30 ms of 0.3.0, which checked nothing, need a confirmed snapshot. A history in which an edit inserts into a concurrently deleted type, and no later entry lists that deletion, is read twice, so it takes the sum of both columns, by estimate.

## Tests

`yjs-range-scan.test.ts` compares both verdicts on 600 seeded histories with correct and wrong snapshots. "Reads 10,000 entries at a time" in `yjs-wrong-snapshots.test.ts` failed before.
