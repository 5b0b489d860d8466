# N37: a server cut off from its peers was never replaced

- **Found by:** an independent tester of the core (a model).
- **Cause:** It kept reporting to the controllers, which knew nothing else about it.
- **Fix:** A server reports a peer that has been failed for 3 s, unless it seems to be at fault itself. With two such reports about a running server, `repair-delay` runs.
- **Open:** In a large cluster, nobody watches the server once its replicas have moved. It gets new ones as a learner, and loses them again after `repair-delay`.
- **Test:** `PartialFailureScenarioTest.movesReplicaOffServerThatReachesOnlyTheControllers`.
