# A retry reported two copies for a write that had three

- **Found by:** an independent tester of the promises (a model), [within a minute after an outage](promise-check.md). The manual was then changed to "a lower bound".
- **Cause:** A receipt does not record its copy count, so a retry reported the smallest copy set since the shard was last at full strength.
- **Fix:** When a primary takes over, or its number of copies changes, it notes each client's last committed request. A retry of a later one reports the current number. That includes the writes that a failover or a handoff has interrupted, since the new primary commits those.
- **Cost:** One table of the clients' ids for each shard that has had fewer copies, until it is at full strength.
- **What remains:** The previous primary has committed a write and told its backups, and its response was lost. The retry still reports the smallest set. The count is known only at the commit, after the receipt was stored, so an exact one needs a record that corrects receipts, and two bits in every stored outcome. That change of the format was not made.
- **Tests:** `RetryCopyCountScenarioTest`. Two cases failed before, and the remaining one is expected to fail.
