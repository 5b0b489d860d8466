# N28: relayed clients were exempt from the limits

- **Found by.** An independent tester of access control (a model).
- **Symptom.** At 2684925, 400 relayed clients that did not read exhausted the direct memory of the primary. At ea84067 that script passed, because the [memory budget](memory-budget.md) charges the relay, but the primary still did not count those connections.
- **Cause.** With TLS, a connection that presented a node's certificate was never a client, although a relay and an HTTP gateway carry clients' traffic.
- **Fix.** The role in the `Hello` decides, as it already did without TLS.
- **Cost.** With TLS, the connections of relays and gateways now count towards `max-client-connections`.
- **Test.** `NodeTrustTest.relayedClientsAreLimitedButNodesAreNot`.
