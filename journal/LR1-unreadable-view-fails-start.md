# LR1: one unreadable file `view` failed every start

- **Found by:** an independent tester of the fix of [SG6](SG6-damaged-view-hides-rollback.md) (a model). It was a regression of that fix.
- **Symptom:** With a lasting read error in `view`, a server of a young cluster never started, and its shards stayed blocked after a power cut.
- **Cause:** A server that had not yet needed `view-copy` counted as having lost both files.
- **Fix:** The start fails only if the copy exists and is damaged too. The message and the runbook name the remedy.
- **Cost:** A disk that an earlier version wrote last has no copy, so it falls under the check that SG6 added for disks without a view.
- **Test:** `PartialRollbackScenarioTest.serverWithAnUnreadableViewAndNoCopyJoins`.
