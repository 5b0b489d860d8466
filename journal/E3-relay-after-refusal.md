# E3: a client whose connections were refused was never relayed

- **Found by:** an independent tester of failure detection (a model).
- **Symptom:** While a firewall rejected one Java client's connections to a healthy server, all its appends to that server's shards timed out. Without a route, the reason read `null`.
- **Cause:** Only a timeout made `ServerConnection` use a relay.
- **Fix:** It also does so after three direct connections that close before a `Hello`. By then a crashed server has usually been replaced, so an ordinary failover uses no relay. The reason now reads `No route to host`.
- **Test:** `RefusedClientScenarioTest`.
