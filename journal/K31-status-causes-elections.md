# K31: status requests caused elections in a large cluster

- **Found by:** the project's run with [1,000 servers](fleet-scale.md#a-status-request-caused-elections). Its fix had never run at that size.
- **Reproduction:** Three real controllers on one core each, with 40,000 shards, and one process that registers and reports as 1,000 servers. `admin status` ran about every 3 s.
- **Cause:** The earlier fix moved the counting to the worker. For each shard without a running member, the event loop still decoded the configuration and formatted the advice. That is every shard after a power cut, or when a new leader lacks the reports.
- **Fix:** `BlockedShardSearch` runs on the worker too, on a copy of its inputs.
- **Cost:** The blocked shards are as old as the counts of the same status.
- **Test:** `StatusScanScenarioTest` shows that they come from the worker's copy. The simulator cannot show the elections, because computation takes no time there.

| Elections during 8 requests, one run each | Before | After |
|---|---|---|
| All servers report | 0 | 0 |
| No server reports | 6 | 0 |

An earlier run without the fix, begun before the reports had settled, had 2 and 7, and 2 more before the first request.

**Still open.** While the 1,000 servers registered and the shards were first placed, two of three runs had further elections. Each cluster formed. Two of eight later runs had an election at the placement. Two profiles of runs without one show that the leader decides the entry of 1.2 MB in one iteration of its loop, which takes 120 to 190 ms of the election timeout's 300. Dividing that entry would expose a view with only some shards, and was not attempted. `FirstPlacementTest.largePlacementCausesNoElection` charges twice that time, and is expected to fail.

**Untested.** 1,000 real servers, a bulk load on the controllers' machines, and many simultaneous requests, for each of which the loop encodes the result.
