# A crash and a cut link left two copies beside a healthy server

- **Found by:** an independent tester of leads (a model).
- **Symptom:** Four servers. A member crashed, and the link between the other two was cut. Appends had two copies for 59 s, although the witness reached both. With cuts alone it never ended.
- **Cause:** Only a member can be the primary, and only a target can become a member. The placement counted a target as a useful learner if the *controllers* heard it, so it never replaced one that the only member could not reach.
- **Fix:** The leader already knows each server's usable peers, for suspensions. For a shard with one member and a missing copy, the placement now makes one of those peers a target, preferably the witness. Once it has joined, the existing handoff gives it the shard, and it appoints the third server.
- **Rejected:**
  - Recording that replacement like a repair. A cut-off server looks available, so it would get its replica back in the next round, for ever.
  - Refusing appends meanwhile. The brief keeps a shard serving while one member runs.
- **Cost:** The witness must copy the shard first. Until then appends have two copies, and say so: 6 s with one small shard on real processes, and longer with more data.
- **Tests:** `CopyTopologyScenarioTest` runs every combination of at most one crash and cut links that leaves the running servers connected, with one and two partitions. Of a sample of 188, 14 failed before. All 1,944 on four and five servers pass now (`-Dscenario.topologyStride=1`). CI runs all on four servers, and every 47th on five.

## The audit

`SpareAudit` had ignored servers with several partitions, because a probe does not name the partitions that exchange it. The simulated connection now passes both ends' `Hello` to observers, so the audit covers them. It starts only after the faults have ended, so it could not have found this bug; the combinations above do.
