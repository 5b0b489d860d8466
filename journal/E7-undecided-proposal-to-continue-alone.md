# E7: an undecided proposal to continue alone blocked healthy shards

- **Found by:** an independent tester of the core (a model).
- **Symptom:** The links between servers failed, then the controllers, and then the links recovered. No shard served until the controllers returned.
- **Cause:** A proposal to continue alone carries the first floor, so its proposer acknowledges nothing above that until it knows the outcome. It was undecided for as long as the [guard](E1-isolated-sole-member.md) delayed it, or if the leader had failed unnoticed.
- **Fix:** `SoleMemberDryRun`. The member first sends a proposal that names it twice. That is invalid, so it restricts nothing, and the guard delays it like a real one. Its decision raises the version, and only then does the member send the real proposal. Commit 89f3e25 rejects such a proposal too, so the wire format is unchanged. No safety rule changes: the real proposal only comes later.
- **Rejected:** A request for permission needs a new protocol version. Fencing and reopening the shard would add a recovery, and its second of waiting, to every failover of two servers. A floor above every sequence would need a salvage if the member crashed before its first raise.
- **Cost:** One more decision of the controllers before a shard continues on one copy, shown in the status as `unchanged: dry run of continuing alone`.
- **Limit:** The controllers can fail in the round trip between the two decisions. The shard then waits for them, exactly as it would a moment later with a sole member.
- **Measured:** On real processes, 100 of 100 appends succeed, against 0 before.
- **Test:** `ControllerOutageScenarioTest.controllersFailDuringAProposalToContinueAlone`.
