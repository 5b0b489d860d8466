# The expiry of many versions stalled other saves

- **Found by:** An independent tester of limits (a model). The expiry of 140,000 versions at once delayed saves by 3.6 s.
- **Cause:** A tick expired up to 256 logs in each shard, and the record of each deletes up to 10,000 versions. A prefix deletion did the same with 128 logs.
- **Fix:** Both are paced to 10,000 versions a second for each partition, in bursts of 1,000 or one log. Logs with up to eight versions are not counted. An expired log that waits is already absent for every request.
- **Rejected:** Deleting one log's versions in several records. A failover between them would leave versions without a log.
- **Cost:** During such a backlog, the expiry of other logs with snapshots or custom properties reaches the change feed and the quotas later. One log's 10,000 versions are still one step, and a request that meets an expired log deletes it at once.
- **Tests:** `BulkWorkScenarioTest.Expiry` and `PrefixDeletionScenarioTest.logsWithManyVersionsAreDeletedInSteps`.
