# BK2: deleted properties filled the disk for good

- **Found by:** an independent tester of backups and disk space (a model).
- **Symptom:** Logs that consisted mostly of properties were created and deleted. The capacity of the emptied cluster fell from 6,499 such logs to 80.
- **Cause:** Only a merge dropped a deleted log's properties from the property runs. No delete made one due, and it needed room for all of its inputs, even if its output would be empty.
- **Fix:** With each estimate of the runs, the server also samples the property runs. If enough is obsolete, it merges them where the live part fits, and otherwise [rebuilds them](T4-erasure-behind-property-merge.md). A merge that does not fit no longer blocks smaller ones.
- **Cost:** Up to 200 lookups of properties for each estimate, and the merges.
- **Test:** `FullDiskTest.deletesFreeTheSpaceOfTheirPropertiesOnAFullDisk`.
