# N4: a copy of a running server's directory replaced it

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The running server halted. With copies of all three members, entries that were acknowledged after the last position report vanished.

**Cause.** An equal disk id or address exempted a registration from the check for a running server. A copy has the first, and a cloned machine has both. The address of a server with another id was not checked at all.

**Fix.** `RegistrationGuard` holds a registration whose id or address belongs to a reporting server, and pings that server. A response refuses the new process. The end of the connection or of the reports admits it. Refusing at once would have halted a server that restarts within 3 s of a power loss.

A copy that starts while the original is stopped or cut off from the controllers is a rolled-back disk.

**Cost.** A server whose previous machine is silent, and resets no connection, waits up to 3 s from its last report. One with a new address waits up to 2 s after an election.

**Tests.** `RegistrationScenarioTest`: the two `copyOf...` tests, `newServerDoesNotTakeTheAddressOfARunningServer`, `diskMovesToAnotherAddressRightAfterAPowerLoss`.
