# A rollback of the controllers blocked reopened shards again

- **Found by:** a developer (a model), as a lead from reading. `EarlierLostViewScenarioTest` then showed it.
- **Symptom:** A power cut cost a disk, and an operator reopened its shards. The controllers returned with disks from before that command. After the forced recovery, the shards asked for `admin reopen` again. No entry was affected.
- **Cause:** The old log still recorded the [lost view](lost-views.md), and the recovery applied it to every shard of that server.
- **Fix:** If the log has already fenced a shard for that loss, a later configuration shows by itself whether it still awaits an operator. The recovery ignores the loss for such a shard, provided that the adopted view distrusts the same disk and lists the server's latest process in the log. A server that has lost a second disk fails one of those tests.
- **Rejected:** Forgetting every loss once no shard is frozen. The log keeps one loss for each server, so that would also forget a second one.
- **What remains:** If the rolled-back controllers have made more decisions than they lost before the shard's servers return, no forced recovery follows. They adopt the reopened configuration, and fence it again: the expected failure `rollbackWithoutAForcedRecoveryBlocksOnlyTheOtherShard`.
- **Tests:** `rollbackOfTheControllersBlocksOnlyTheOtherShard`, whose first case failed before, and `secondLostDiskBlocksTheReopenedShardAgain`.
