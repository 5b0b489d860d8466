# N24: restarted servers did not find a controller at a new address

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Once a replaced controller led, no restarted server rejoined. Two added controllers likewise never found each other.

**Cause.** A server learned addresses only from the view, and fetched the view only from the leader. A controller knew only its settings and those that probed it.

**Fix.** A server keeps the addresses in the file `cluster`, and without a leader it fetches the view from any controller. A controller probes the addresses in its log. The leader publishes a new address even while that of another member is unknown.

**Cost.** None measured.

**Tests.** `ControllerAddressScenarioTest`: `serversRestartAfterEveryControllerHasMoved`, `serverWithAnEmptyDiskFindsTheLeaderThroughAFollower`, `addedControllersFindEachOtherAfterAPowerCut`.
