# A backup of the old command verified, and could not be restored

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The command of 0.2.0 exported an upgraded cluster without its snapshots. `verify` passed, and every restore failed on a reserved property.
- **Cause:** That command takes the snapshots' catalog for plain properties. `verify` checked only the frames, so any write that a restore could not make was invisible to it.
- **Fix:** Servers refuse the listing of deleted names to protocol versions 2 and 3, which only the backup commands send. A second tester (a model) showed that the command of 0.3.0 omits the [start of a log](log-start.md). `LogRestorer` turns a log into writes for a `RestoreTarget`, and `verify` runs it against `DryRunTarget`, which applies the operations' own validation and conflicts. A restore of such a backup omits the catalog, brings back everything else, and then fails with the name of a missing snapshot, as `verify` does.
- **Rejected:** Refusing only if the cluster has a snapshot: the old export also omits rules and the identities of recreated logs, and no shard knows all of that. A list of checks in `verify` would drift from the restore again.
- **Cost:** The `backup` commands of 0.2.0 and 0.3.0 stop working at the upgrade. `verify --compare` reads the files twice. The dry run knows nothing of the target's capacity.
- **Test:** `ArchivedBackupTest.backupWithoutItsSnapshotsFailsVerificationAndRestoresTheRest`, on a backup by the real programs, and `BackupCommandTest.earlierCommandCannotListTheNamesToExport`.
