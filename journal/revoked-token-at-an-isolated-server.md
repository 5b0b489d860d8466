# A revoked token worked at suspended and cut-off servers

- **Found by:** An independent tester of the features (a model). The journal had listed all three cases as limits.
- **Symptom:** A machine whose monotonic clock stood still during a suspension served a revoked token. So did servers that were cut off from the controllers together, after the revocation had succeeded. A write that waited in a cut-off gateway recreated a removed tenant's log.
- **Cause:** The lease was monotonic, peers renewed it, and nothing tested a write again.
- **Fix:** Primaries [test writes and announce revocations](token-checks-at-the-work.md), and a suspension ends the lease. A revocation reports no success while two or more servers are silent and some shard has no other member. The tester's script for this case had expected success, so a copy accepts that failure, heals the cut, and expects 401.
- **Rejected:** Counting a refused connection as a stopped server, our first version. An independent tester (a model) got a false success from a firewall that rejects.
- **Cost:** A revocation times out while all members of a shard are unreachable, although it is stored.
- **Test:** `RevocationScenarioTest`, `ViewLeaseTest`
