# A server's HTTP API refused a shard for ever

- **Found by:** a review of the documented limits (a model).
- **Symptom:** A client that misses more than 16 recoveries of a shard fails its requests as `INCOMPATIBLE`. In a server's HTTP API, that is a 503 until the server restarts. Shown in the simulator only.
- **Cause:** The shard's lineage no longer lists the branch that the client saw, so nothing [rules out a rollback](replaced-history.md).
- **Fix:** The HTTP API's clients forget a position that is older than the lineage, as a restart of the server would. A rollback that the lineage shows is still refused.
- **Test:** `ReplacedHistoryScenarioTest.proxyContinuesAfterMissingMoreRecoveriesThanTheLineageKeeps`.
