# A seeded test of `saved` in Chromium

## Problem

Each of the provider's features had tests, and they failed in pairs. The test in `testing/web/invariant/` checks after every random step: if a tab is `saved`, a fresh reader has everything that it has, and otherwise a reload has it.

## Choices

| Question | Answer |
|---|---|
| How to compare | Each edit inserts a unique marker. State vectors would miss [two edits with the same ids](yjs-early-subdocument-edit.md). |
| How to check a reload | By applying the user's records from IndexedDB to the fresh reader's document. A real reload after each step would save everything, so no backlog would arise. Reloads are steps too. |
| Which steps a run has | The basic ones, and a random half of the others, so that the most frequent bug does not end every run. |

## Results

All of the seeds 1 to 30 fail on `92e86470`. The bugs are assigned by the failing step and assertion.

| Bug | Seeds |
|---|---|
| [A trimmed document opens empty](yjs-trimmed-document-opens-empty.md) | 7, 9, 26, 29 |
| [A compaction destroys a document that was forked back](yjs-compaction-of-a-fork.md) | 1, 3, 5, 10, 15, 16, 18, 30 |
| [An early edit of a subdocument](yjs-early-subdocument-edit.md) | 4, 11, 13, 21, 22, 24, 27, 28 |
| [Cleared storage](yjs-cleared-storage.md) | 17, 19 |
| [`flush()` resolves without a server](yjs-flush-of-stored-changes.md) | 2, 14, 20 |
| [A large backlog is never saved](yjs-backlog-after-a-reload.md) | 6, 8, 12, 23, 25 |

CI runs one seed of each row. With the first fixes, 6 of 36 seeds failed, all on [one new bug](yjs-cleared-storage.md). After its fix, the seeds 17 to 92 passed.

The seeds from 100 on also store [wrong snapshots](yjs-save-before-the-snapshot-check.md). It has no empty tokens or server failures, which have tests of their own.
