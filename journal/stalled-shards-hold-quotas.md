# Stalled shards held the quotas of healthy ones

A tester (a model) suspected both from reading.

- **Reads** waited for their confirmation without a limit, also after their clients had given up, and filled `max-pending-reads`. They now return to the client after `sole-stall-timeout`. Test: `StalledReadsScenarioTest`.
- **Learners** of shards without a running primary counted against `max-learners`, and blocked other repairs. They no longer count. Those of a shard that runs but cannot supply them still do. Test: `PlannerTest.learnersOfShardsWithoutAPrimaryDelayNoRepair`.
