# A restore released the reserved names of deleted sources

- **Found by:** A developer (a model), from the code.
- **Symptom:** A deleted source with forks got 404 instead of 410 after a restore, and its name could be reused. `verify --compare` reported no difference.
- **Cause:** The export stored the [links](fork-reservations.md), but reading an index reduced each deleted name to its last number and writer epoch. The comparison did the same to the cluster's state.
- **Fix:** Both keep the links, and the restore deletes the name with them. The format is unchanged, so earlier backups restore their reservations too.
- **Cost:** None.
- **Test:** `BackupCommandTest.restoreKeepsTheReservationOfADeletedSource`, with a fence, a long list and an interrupted restore.
