# U4c: a client that misses over 16 recoveries is refused

**Found by** a review of unreleased work (a model). A client that was disconnected through more than 16 recoveries of a shard is refused as if the cluster had been rolled back.

**Why it stays.** Only the random id and the tail of the client's [branch](replaced-history.md) tell a history that contains what it saw from one that was rolled back and has reused the positions. Once the shard has forgotten that branch, both histories look the same, and every bounded list forgets one. Accepting the client could join two histories, so the error remains. Its message now names both causes. A client that keeps no entry numbers can set `forgetOldHistory`, as the HTTP API does.

**Test.** `ReplacedHistoryScenarioTest.disconnectedClientContinuesAfterMoreRecoveriesThanTheLineageKeeps` is expected to fail.
