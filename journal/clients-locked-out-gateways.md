# Java clients locked out a restarted server's gateway

- **Found by:** An independent tester of limits (a model).
- **Symptom:** With more Java clients than `max-client-connections`, a restarted server answered every HTTP request with 503. After a rolling restart, the whole HTTP API was down.
- **Cause:** A gateway is a client, and counted against the same limit. The waiting Java clients took each connection that became free.
- **Fix:** A gateway marks its `Hello` with an incarnation of 1, which clients leave at 0, so the format is unchanged. Gateways may exceed the limit by as much again, and by at least 256, but the clients' share of descriptors only by an eighth. A node clears the mark of a client with a token, also before it relays that.
- **Rejected:** A node certificate as the mark, since a cluster without TLS has none, and relayed clients arrive with one. No limit for gateways, since 400 servers with 16 loops could use up the descriptors of a node's files. Disconnecting a Java client for each gateway, which would lock that one out instead.
- **Cost:** At the limit, up to twice the 4 KiB of each connection.
- **Limits:** An operator's command is still refused by a server at that limit. It can use the controllers' addresses.
- **Test:** `NodeTrustTest.gatewayPassesTheClientLimitButATokenCannotClaimToBeOne`.
