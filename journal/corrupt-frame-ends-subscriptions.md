# One corrupt frame ended every subscription of a connection

**Found by** an independent tester (a model), by reading.

**Cause.** A server answers a frame with a wrong checksum with `Goodbye`. The client took every `Goodbye` for an incompatibility, and failed all requests and subscriptions of that server.

**Fix.** A `Goodbye` for malformed input counts as a lost connection, so the client reconnects and repeats its requests. The administration client does the same.

**Test.** `SubscriptionTest.resumesAfterTheServerHasReceivedACorruptFrame`.
