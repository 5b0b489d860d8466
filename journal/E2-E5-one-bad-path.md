# E2, E5: a bad path between two servers was never avoided

- **Found by:** an independent tester of the core (a model).
- **Symptom:** With 25% packet loss on one path, appends took up to 8.5 s for as long as it lasted (E2). With one path cut, shards stayed on two members, and a handoff cost a healthy shard a member (E5).
- **Cause:** Each end had one observer, and every verdict needs two.
- **Fix:** The primary hands the shard to a backup that reaches both ends, which needs no verdict and costs no copy. It makes no handoff to a backup that lacks a path. Probes also name the failed peers for that.
- **Cost:** The preferred primary does not get the shard back until the path recovers, so `admin wait` counts it as moving.
- **Test:** `BadPathScenarioTest`.
