# Clients of a copied cluster wrote to the original

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Copies of all disks were started beside the original, as the runbook says. After one early read, the copy's HTTP API appended to the original's logs and deleted others.
- **Cause:** Until its other servers register, a copy's view has the original's addresses and processes. Servers compare their controllers before they link, and clients did not.
- **Fix:** A server's `Hello` lists its controllers. The Java client and `AdminClient` refuse a server that follows none of their view's, unless it is at one of their bootstrap addresses. That exception leads a client through a move of all controllers.
- **Rejected:** The servers' own test also needs an unknown process, and the original's are all known to the copy. Accepting views only from registered servers would stop a gateway that restarts during an outage of the controllers. Having the controllers erase all addresses after a move would also protect old clients, but withdraws routes in a legitimate move, and a controller serves its view before any decision.
- **Cost:** A list of addresses in each handshake of protocol version 4. Java clients of 0.3.0 or earlier lack the check, so the runbook keeps them away until the whole copy runs.
- **Test:** `CopiedClusterScenarioTest.clientOfAPartlyStartedCopyStaysAwayFromTheOriginal`, `erasureOfACopyDoesNotCountTheOriginalsServers` and, for the exception, `clientFollowsItsBootstrapAddressesAfterAllControllersHaveMoved`.
