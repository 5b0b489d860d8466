# GS4: a forced recovery at feature level 1 reopened a stale replica

- **Found by:** an independent tester of the storage and recovery fixes (a model).
- **Symptom:** A shard had moved to three servers that were then destroyed and named in `--lost`. It reopened from a former member, and reused an entry number.
- **Cause:** The fix of FR3 counted lost servers among the replicas that explain a member's dropped one.
- **Fix:** Only replicas that respond count.
- **Cost:** A shard that moved one replica and lost another needs a salvage, although it may be complete.
- **Test:** `Level1DiskScenarioTest.droppedReplicaShowsAMoveToServersThatAreDeclaredLost`.
