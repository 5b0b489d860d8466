# A presence value fell back, or stayed missing

- **Found by:** [recorded histories](histories-under-suspensions-and-splits.md), and a [run with 402 servers](where-the-time-goes.md), after whose collapse three tabs lacked a value.
- **Falling back:** A tab moved to a server whose copy of the room was older. Nothing ordered the values of one epoch, and a tab ignored the epochs too. Each state now has a sequence number. A tab holds back an older state of a listing for the 3 s of its grace period.
- **Staying missing:** By reading, a primary that is short of memory refuses a value, and nobody sent it again until it changed. Its writer, which for a tab is the gateway, now repeats it every 3 s, and reports one refusal for each value.
- **Rejected:** Ignoring an older state for good. A gateway does not learn of a change to an equal value, so its number can be lower although its value is the latest. [A later fix](presence-on-a-lagging-server.md) removed that obstacle.
- **Wrong guess:** A delayed change on a client's abandoned connection would take over the state, and remove it with that connection. The primary closes the earlier connection when the client watches on a new one, as a simulation confirmed.
- **Not explained:** The three tabs. That run reported no refusal. Its final checks ran during the collapse, in which the Java generators' read-back timed out too, so they may only have been late.
- **Cost:** One to three bytes for each state in a frame, with protocol version 4.
- **Tests:** `PresenceScenarioTest.refusedValueArrivesOnceTheLogHasCapacity`, and "a listing from a lagging server" in `presence.test.ts`.
