# A deleted log's snapshot outlasted a salvage and an erasure

- **Found by:** An independent tester of upgrades and restores (a model).
- **Symptom:** A salvage lost the delete of a log, and kept a later delete or fence of its name. The log was absent, and `admin erase` succeeded, but its snapshot stayed on three disks.
- **Cause:** Only the lost record deleted the snapshot's slot. A delete looks for slots only in a log that exists and has properties.
- **Fix:** When a salvage stores a record that leaves a log absent or without properties, it deletes the log's older slots with it.
- **Rejected:** Searching all 10,000 slots at each delete of an absent name in a salvaged shard. An erasure would still need that delete first.
- **Cost:** One more probe of the index for each such record. A slot that an earlier release's salvage orphaned stays.
- **Test:** `LostDeleteScenarioTest`.
