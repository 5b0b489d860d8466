# The expiry of many versions stalled other saves

- **Found by:** An independent tester of limits (a model). The expiry of 140,000 versions at once delayed saves by 3.6 s.
- **Cause:** A tick expired up to 256 logs in each shard, and the record of each deletes up to 10,000 versions. A prefix deletion did the same with 128 logs.
- **Fix:** Both are paced to 10,000 versions a second for each partition, in bursts of 1,000 or one log. Logs with up to eight versions are not counted. An expired log that waits is already absent for every request.
- **On real processes:** 14 logs with 9,900 versions each expired at once on three servers that shared five cores of a busy machine. The slowest save took 486 ms before the fix and 317 ms after it, in one run each, and about 30 ms without the expiry. So the 3.6 s were not reproduced, and one such log still delays saves.
- **Rejected:** Deleting one log's versions in several records. A failover between them would leave versions without a log.
- **Cost:** During such a backlog, the expiry of other logs with snapshots or custom properties reaches the change feed and the quotas later. One log's 10,000 versions are still one step, and a request that meets an expired log deletes it at once.
- **Tests:** `BulkWorkScenarioTest.Expiry` and `PrefixDeletionScenarioTest.logsWithManyVersionsAreDeletedInSteps`. A listing was suspected to show a log that waits, but deletes it at once: `ExpiredListingScenarioTest.listingOmitsExpiredLogsWhoseDeletionIsPaced`.
