# A paused server rejoined a replaced history after 256 recoveries

- **Found by:** an independent tester of the replication core (a model).
- **Symptom:** A server was paused through a rollback of all other disks and 264 recoveries. It rejoined, and later served a log without one entry.
- **Cause:** `ShardLineage.divergesFrom` finds no difference once the view has forgotten the branch. Only a starting server asked the archive.
- **Fix:** `ViewAdmission` holds such a change until the archive's history of each of the server's shards has been compared, and peers' views are refused meanwhile. A newer view that continues a branch older than all that the server lists counts as a rollback too.
- **Rejected:** Halting, so that the start compares: with 16,000 shards the view lists few recoveries, and a server that missed no rollback would need a restart.
- **Cost:** Such a server needs the controllers' leader, and one request for each of its shards. Beyond the archive it passes, as a starting one does. The Spin models have no length limit, so only the simulator covers this.
- **Test:** `PartialRollbackScenarioTest.disconnectedServerStaysOutAfterMoreRecoveriesThanTheViewLists`, and `disconnectedServerRejoinsAfterMoreRecoveriesThanTheViewLists` without a rollback.
