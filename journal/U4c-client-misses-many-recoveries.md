# U4c: a client that misses many recoveries is refused

**Found by** a review of unreleased work (a model). A client that was disconnected through more than 16 recoveries of a shard was refused as if the cluster had been rolled back.

**Fix, in part.** A shard now lists 256 branches in a cluster of up to 512 shards, and [fewer](U4d-view-exceeds-frame.md) in a larger one.

**Why a limit stays.** Only the random id and the tail of the client's [branch](replaced-history.md) tell a history that contains what it saw from one that was rolled back and has reused the positions. An id must be drawn anew, since a restored disk would repeat any derived one. A client may return with any of n such ids, and recognizing all of them takes space in proportion to n. Accepting an unknown id could join two histories, so the error remains. A client that keeps no entry numbers can set `forgetOldHistory`, as the HTTP API does.

**Tests.** `ReplacedHistoryScenarioTest.disconnectedClientContinuesAfterACrashLoop`. `disconnectedClientContinuesAfterMoreRecoveriesThanTheLineageKeeps` is expected to fail.
