# N37: a server cut off from its peers was never replaced

- **Found by:** an independent tester of the core (a model).
- **Cause:** It kept reporting to the controllers, which knew nothing else about it.
- **Fix:** A server reports a peer that has been failed for 3 s, unless it seems to be at fault itself. With two such reports about a running server, `repair-delay` runs.
- **X4:** In a large cluster, nobody watched the server once its replicas had moved, so it got new ones again and again. A failed or slow peer now stays watched until it recovers, restarts or is drained. That costs the heartbeats and dials to a dead server.
- **Tests:** `EvictedServerScenarioTest`, `PartialFailureScenarioTest.movesReplicaOffServerThatReachesOnlyTheControllers`.
