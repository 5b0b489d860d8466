# An edit was `saved` on the word of an unchecked snapshot

- **Found by:** an independent tester of [the earlier fixes](yjs-unverified-insertions.md) (a model). The cases with subdocuments and with edits after the error were found by reading.
- **Symptoms:** An application stores a snapshot with an insertion that is in no entry, and an editor opens from it.
  1. Another editor replaced the snapshot. An edit beside the insertion was then `saved`, and stayed hidden if its page closed before its own check ended.
  2. An offline edit that only IndexedDB and the snapshot had was `saved`.
  3. If the insertion was a subdocument, an edit in it was `saved`, but no reader's parent had that subdocument.
  4. The provider ended with `wrong-snapshot`, so later edits reached neither the log nor IndexedDB. Its parent was `saved`.
- **Cause:** The record of what the log holds began with the snapshot, whether or not it was proved. Each earlier fix covered one way in which that record could be wrong.

## Fix

- A sender whose record begins with an unchecked snapshot appends at once, but reports no save until the check has passed. Any surplus loads the document again from a trusted start, whose sender appends what the edits depend on. This replaces the rule that kept restored records until the check, and one of the check's three outcomes.
- The first unsaved edit meanwhile writes a checkpoint, so IndexedDB has what it depends on.
- An edit in a subdocument makes that subdocument's insertion an edit of its parent, and so on up to the root.
- A document is not `saved` while it or a subdocument has unproved content, even without an edit. `hasUnsavedChanges` and `flush()` concern only edits.
- A provider with wrong content stays `offline` and goes on saving, instead of ending. So does one with a surplus [beside a fork's base](yjs-wrong-snapshot-in-fork.md), which also stores no snapshot.

## Options

| Option | Verdict |
|---|---|
| After each append, ask whether the snapshot is still the latest | Not built. It can be replaced directly afterwards, by a `compact()` or by an editor that then crashes. |
| Wait only for edits that depend on unproved content | Not built. Nearly every edit of a text has a neighbor from the snapshot. |
| Append the dependencies with the first edit | Not built. They are all insertions of the neighbor's Yjs client, so most sessions would append much of the document again. |
| **Wait for the check** | Chosen |

## Cost

The first saves after an open from an editor's snapshot wait for the check, which reads the entries since the confirmed snapshot. Deliveries do not wait. A document that opens from a confirmed snapshot or without any has no check. The check was [later made faster](yjs-snapshot-check-cost.md) than in the table.

Chromium opened a generated document of 260,000 edits, three times alternately with 0.3.0, at a load average of 45 to 180 on 32 cores. Each figure is the median of three, in milliseconds. The new version includes this release's other fixes.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Open from a confirmed snapshot | 216, 339, 331 | 442, 211, 391 |
| The first save after it | 25, 39, 45 | 55, 38, 77 |
| Open from an editor's snapshot, never compacted | 200, 214, 240 | 236, 190, 368 |
| The first save after it | 22, 42, 28 | **4,696, 4,845, 6,206** |
| CPU of the main thread after that open | 14, 16, 12 | 3,311, 3,685, 3,723 |
| CPU of the main thread for a keystroke and its `flush()` | 1.6, 2.1, 2.1 | 2.6, 2.3, 2.9 |

The opens differ by more between runs than between versions. The last row includes the [read of IndexedDB](yjs-flush-after-a-closed-tab.md) in each `flush()`, which was not measured by itself.

While a document has wrong content, each edit takes time in proportion to the document's size.

## Tests

Eight new cases and one extended case of `yjs-wrong-snapshots.test.ts` failed before. The [invariant test](yjs-save-invariant.md) now stores wrong snapshots: five of the seeds 100 to 105 failed before.
