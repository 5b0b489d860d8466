# Clients of 0.3.0 refused the new cluster

- **Found by:** an independent tester of the fixes (a model), before the release. The upgrade test hung on it at the same time, once it included 0.3.0.
- **Symptom:** After the protocol version rose to 4, every Java client and command of 0.3.0 failed with "releases cannot be mixed". Those of 0.2.0 worked.
- **Cause:** That client applies the nodes' rule, equal versions, to a node's greeting. No test could show it while 3 was the latest version.
- **Fix:** A node greets a client from version 3 with the client's version.
- **Behind it:** The new report of a [trimmed position](position-of-a-trimmed-time.md) would have made that release's `gemlog read --since` print nothing, so only clients from version 4 get it.
- **Test:** `UpgradeTest`, with the clients of 0.3.0.
