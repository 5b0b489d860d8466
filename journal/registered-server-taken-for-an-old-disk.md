# Intact servers were taken for old disks

- **Found by:** simulator seed 1779, at `1824cb8a`. It came with the rule for [lost views](lost-views.md).
- **Symptom:** Two servers restarted cleanly just before the controller lost power, and their shard then waited for `admin reopen`.
- **Cause:** Until a process sees its own registration in a view, it shows its stored view with the disk's previous incarnation. The rebooted controller knew the later one, and so counted both views as lost.
- **Fix:** A view is not outdated if the process greets with exactly the incarnation that the controllers know. The first version took any higher one too; an independent reviewer (a model) saw that an old disk could then pass after a rollback of the controllers.
- **Test:** That seed, and `UnseenRegistrationScenarioTest`.

## The same race in an upgrade

- **Found by:** `DiskFormatTest`, once in CI. On a crowded machine, 22 of 24 loops that opened the archive of 0.1.0 failed within four starts.
- **Symptom:** After an upgrade from 0.1.0, intact shards waited for `admin reopen`.
- **Cause:** The controllers record their boots only after the migration, so a server may have registered by then. One that was ready counted as running. One that was about to be ready showed its stored view, with an incarnation below the one that the controllers knew.
- **Wrong guess:** That only the incarnation of the greeting was missing. Correcting that changed nothing, and the views had the mark of a replaced disk. A later run showed that the archive does not get that mark at a new path. The loops had probably extracted it to one path repeatedly, where the boot marker rightly recognizes an older copy.
- **Fix:** A process that has registered on the same connection counts as running. Then 48 of 48 starts passed, of which 17 met the race.
- **Review,** by a developer (a model) who did not write it: the fix also ignores that mark, which is safe. The log contains the registration of this process, so it has every decision in which an earlier one took part, and this one is not ready. In an upgrade the registration can follow the reboot, but a disk of 0.1.0 has no view to show either way.
- **Test:** `ArchivedClusterScenarioTest.serverThatHasNotLearnedThatItIsReadyKeepsItsView`.

## An audit that was too strict

Seed 637 failed in the same run. After a justified `admin reopen`, a former witness returned with uncommitted records beyond the reopened tail, and the status advised `accept-loss`. That is the documented answer, since such a server cannot tell that they are uncommitted. The simulated operator had permitted that advice only after a salvage, and now also for a shard that it has reopened. At first it did not require those records to be uncommitted. It now rejects the advice if any primary had announced a commit beyond the reopened tail, and seed 637 of that commit still passes. The checks of acknowledged appends are unchanged.
