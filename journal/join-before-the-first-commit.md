# Below min-replicas, a learner waited for a commit that waited for it

- **Found by:** a developer (a model), from what remained of [the restarting witness](HD4-segments-of-a-restarting-witness.md).
- **Symptoms:**
  1. With `min-replicas`, each restart of a required witness added a segment to each written shard, without a limit.
  2. With `min-replicas=3`, a new primary that reached only its witness never accepted an append again, although that witness reached a third server.
- **Cause:** A learner joined only after the epoch's first commit, which needs `min-replicas` copies. Only a witness could supply them, so the limit on its incarnations had to yield.
- **Fix:** Below `min-replicas`, a learner joins once it has acknowledged the epoch's first record, and with it all inherited ones. The limit on incarnations now always applies.
- **Cost:** Past that limit, appends wait until the server has caught up, and time out if it never does.
- **Rejected,** by reasoning: continuing one segment across appointments. A restart closes it, and the copy sets would still grow.
- **Tests:** `RequiredCopiesScenarioTest` and `RequiredWitnessScenarioTest` failed before. The latter had demanded appends past the limit with the catch-up blocked. It now demands the same bound, and that the waiting append succeeds after the catch-up. `shard.pml` and `recovery.pml` have the earlier join, and the former violates P1 if the learner needs only the commit point (`JOIN_EPOCH`).
