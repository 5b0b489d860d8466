# MO3: a restore reused the numbers of a lost log whose name had been deleted

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A log was deleted, recreated and lost. After the restore of a backup from before `accept-loss`, its next append reused a lost number.
- **Cause:** A sealed shard reports the stored state of a deleted name. The restore wrote that state, and the [imported loss](OP1b-export-of-a-sealed-shard.md) covers only names without one.
- **Fix:** The restore raises each deleted name to the number of its exported shard's unused names, and `verify --compare` expects that. This also covers existing backups, and a salvage during the export.
- **Cost:** A deleted name that was not lost is raised too, as by `accept-loss`.
- **Test:** `SalvageAfterRestoreTest.restoreOfASealedShardReusesNoNumberOfARecreatedLog`.
