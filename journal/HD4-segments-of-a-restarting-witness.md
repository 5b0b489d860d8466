# HD4: the segments of a restarting witness exhausted its heap

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** With 16,000 shards on three servers, each restart before the catch-up added 17 to 29 MiB of heap. After 20, the servers ran out of memory at every start.
- **Cause:** A shard below two copies appointed each new incarnation at once. Each appointment added a segment and a copy set, and nothing removed them before the server was a member.
- **Fix:** A new segment replaces an empty one with the same start. A shard also stops appointing a server of which its copy sets name too many incarnations: 4 in that cluster, and 409 with 240 shards on six servers.
- **Cost:** Past that limit, a shard without another spare server acknowledges with one copy fewer until the server has caught up.
- **With `min-replicas`,** the limit at first did not apply, since a learner joined only after a commit. That was [fixed later](join-before-the-first-commit.md).
- **Copy sets:** Without `min-replicas`, that limit also bounds `formerCopySets`, since equal sets are stored once, and full strength clears the list. In the simulator, with catch-up blocked and one shard, 400 restarts of witnesses left 5 sets on three servers and 169 on eight.
- **Tests:** `RestartingWitnessScenarioTest`, `SegmentsTest.nextAppointmentReplacesOnlyAnEmptySegment`.
