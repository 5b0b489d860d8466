# An export accepted the directory of another history

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A cluster was recreated under its `cluster-id`, and its export became the latest snapshot of the old cluster's backup. A rollback of all disks had the same effect.
- **Cause:** The only evidence was each log's last exported entry, which a retention soon trims.
- **Fix:** Version 4 of the manifest has the bootstrap id, and the `HistoryMark` of each shard. The next export refuses another id, and a lineage that lacks a mark.
- **Rejected:** A cursor for each log costs a request, and is refused wrongly after a trim, a restart and a compaction.
- **Cost:** The first export to a directory of an earlier release has only the entries as evidence. So has one after more recoveries than the view lists.
- **Test:** `BackupCommandTest.exportRefusesARecreatedCluster` and `exportRefusesARolledBackClusterThatHasTrimmedTheExportedNumbers`. `exportRefusesAClusterThatHasReusedNumbers` now erases the id first, so that it still tests the entries.
