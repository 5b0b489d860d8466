# N21: servers that could not reach the controllers' leader blocked shards

**Found by** an independent tester of the core (a model).

**Symptom.** With the servers cut off from the leader only, no failure was handled. A single such server counted as down, and could not restart.

**Cause.** The leader kept its role, and followers drop commands. Peers relayed only proposals.

**Fix.** After 3 s without a leader, a server connects to each silent controller through one that responds. The controllers use the relay that servers already offered to clients, now `ConnectionRelay`.

**Cost.** A relayed server adds one hop until its connection ends.

**Tests.** `ControllerAddressScenarioTest`: `serversThatReachOnlyTheFollowersReplaceAFailedPrimary`, `serverThatReachesOnlyTheFollowersRestarts`.
