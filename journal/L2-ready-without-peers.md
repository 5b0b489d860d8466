# L2: `/ready` stayed 200 on a server without peers

- **Found by:** an independent tester of the fixes of access control (a model), beside [X1](X1-unused-chain-certificate.md).
- **Symptom:** A balancer kept sending requests to a server that could not serve them.
- **Cause:** Readiness was kept once reached, so that one fault could not take every server out.
- **Fix:** A server is not ready while all its peers have been failed for 3 s, unless it is the last one: it reaches the controllers, and has taken over or fenced each of its shards.
- **Test:** `ReadinessScenarioTest`.
