# A correct snapshot was reported as wrong

- **Found by:** an independent tester of the Yjs provider (a model).
- **Symptom:** A tab opened from an editor's correct snapshot, while it and another editor kept setting one key of a map. It became `offline` with `wrong-snapshot` in 7 of 10 opens at a round trip of 80 ms, and stayed so in a log that was trimmed through an editor's snapshot.
- **Cause:** Until the check ends, everything that a remote transaction deletes counts as [unverified](yjs-unverified-deletions.md), since a wrong insertion may have won that conflict. This included an unsaved value that lost to another editor's. The log derives that deletion only once the value is appended. The check waited for that once, and took the conflicts of later edits for the snapshot's surplus.
- **Fix:** Those derived deletions are told apart from a snapshot's own changes. Once all of the latter are verified, the former follow from entries and edits alone, and are dropped.
- **Rejected:** Repeating the wait until nothing is left. It need not end while both editors go on.
- **Cost:** One more set of ranges during the check.
- **Test:** "conflicts with unsaved edits" in `yjs-wrong-snapshots.test.ts`. The tester's script now reports no error in 10 opens of each kind of log.
