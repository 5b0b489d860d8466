# E4: `/ready` stayed 200 on a server without peers

- **Found by:** independent testers of the core and of access control (models); see [X1](X1-unused-chain-certificate.md).
- **Symptom:** A balancer kept sending requests to a server that could not serve them. A rolling restart went on although restarted servers had rejoined no shard, and ended in an outage.
- **Cause:** Readiness was kept once reached, so that one fault could not take every server out. A starting server also took unreachable members for stopped ones.
- **Fix:** A server is not ready while all its peers have been failed for 3 s, unless it is the last one: it reaches the controllers, and has taken over or fenced each of its shards. A starting server takes a shard's members for stopped only once the controllers have fenced it.
- **Failed attempt (I2):** Heartbeats alone decided at first. An independent tester of the change (a model) blocked UDP, and no server was ready although all could serve. Probes must now fail too.
- **I5,** from the same tester: after a crash of all servers, the witnesses of one that stayed down were unready for a minute. They now wait only for a learner that runs.
- **F1, F13,** from two further testers (models): that server's return then made all of them unready. A witness now keeps its readiness.
- **Test:** `ReadinessScenarioTest`.
