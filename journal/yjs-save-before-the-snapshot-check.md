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

The first saves after an open from an editor's snapshot wait for the check, which reads the entries since the confirmed snapshot. Deliveries do not wait. A document that opens from a confirmed snapshot or without any has no check.

In Chromium, with 260,000 edits that were never compacted, an edit directly after the open was saved after 4.9 to 7.5 s. From a confirmed snapshot it took 76 to 302 ms. Both are five runs at a load average of 120 on 32 cores.

While a document has wrong content, each edit takes time in proportion to the document's size.

## Tests

Eight new cases and one extended case of `yjs-wrong-snapshots.test.ts` failed before. The [invariant test](yjs-save-invariant.md) now stores wrong snapshots: five of the seeds 100 to 105 failed before.
