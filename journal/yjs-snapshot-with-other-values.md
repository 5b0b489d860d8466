# A snapshot with other text under the log's ids was `saved`

- **Found by:** an independent tester of the Yjs provider (a model).
- **Symptom:** A writer with `append` stored a snapshot with the ids of the entries and other text of the same length. Tabs showed that text as `saved`, and copied it into their own snapshots.
- **Cause:** The check compared only ranges of ids.
- **Fix:** It also compares each item's origins, parent, key and content, clock by clock, since the two sides split items differently. A difference from a `proved` start counts as a wrong snapshot: it is replaced, and that `Y.Doc` stays `offline`.
- **Wrong guess:** That equal entries give equal values. A test of 3,000 seeded histories had 111 false alarms. An update that waits for its predecessor is kept in version 2 of Yjs's encoding, which [changes some embeds and formats](yjs-snapshot-changes-embeds.md). Those are now compared after that encoding, and the test has none.
- **What a tester of the fix (a model) then showed:** A snapshot could have a deleted character without its position, as only the children of a deleted type may. Yjs then dropped a later edit beside it, and that tab appended the deletion. Such a struct now needs a deleted parent, or a neighbor with one. What Yjs drops in such a document counts as an [unverified deletion](yjs-unverified-deletions.md), which it also did not after a snapshot's wrong deletion of the parent. And a snapshot could keep saved text waiting for a predecessor that does not exist, so those structs are compared too.
- **Rejected:** Comparing the application's document, whose values the application may have changed in place.
- **What remains:** Only the first of these lasts beyond the next open.
  - Values are not compared beside an unconfirmed base, since nothing proves which side is wrong. That also skips the retained entries, which could prove it: an expected failure in `yjs-wrong-snapshots.test.ts`.
  - A page that closes with unsaved edits may keep the wrong values in its checkpoint, and the next page shows them as `saved`. They are never appended.
- **Cost:** About 0.2 s of the [check of 260,000 entries](yjs-snapshot-check-cost.md), in separate runs on a busy machine, and one encoding of the confirmed snapshot.
- **Tests:** "a snapshot with other text" in `yjs-wrong-snapshots.test.ts`, and `yjs-range-scan.test.ts`.
