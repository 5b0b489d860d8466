# N22: an undecided proposal blocked healthy shards

- **Found by:** an independent tester of the core (a model).
- **Symptom:** With the controllers down, a learner that returned and died, or a partition of 3 s, stopped shards whose members were healthy.
- **Cause:** A proposal may have been decided unnoticed. So commits wait for a proposed joiner, and stop after a proposal to continue alone. Both were sent without a leader, or to one that had been silent for up to 3 s.
- **Fix:** Both need a leader that has answered within 1.25 s. For a join, a peer's report of that suffices, since peers relay proposals.
- **Second fix:** That left a second in which a primary proposed a join to controllers that had already failed, or to a leader without its majority. It now first passes an empty batch of floors through the configuration log, and proposes on the reply. The wire format and the safety rules are unchanged. A join costs one more round trip, which a server's shards share.
- **Open:** The controllers fail in the round trip between that decision and the join's, and then the joiner fails. The second remains for a shard with one member, whose join is urgent, and for a primary that reaches the controllers only through peers. [E7](E7-undecided-proposal-to-continue-alone.md) covers the proposal to continue alone.
- **Test:** `ControllerOutageScenarioTest`, with the open case expected to fail.

## No protocol closes the rest

Let P be the primary, B its backup and J the joiner. P has proposed J, and from then on P and B hear nothing from J or the controllers.

| History | What happened | Required |
|---|---|---|
| 1 | The proposal was lost. The controllers and J lost power. | P and B are all the members and are healthy, so they serve. |
| 2 | The proposal was decided. Then a partition separated P and B from J and the controllers. | J is a member with a majority of the controllers, so it takes over and serves. It cannot tell the partition from the death of P and B. |

P and B receive the same messages in both, so they act alike. If they serve, history 2 has two primaries that give one number to different entries. They must therefore wait in history 1.

More phases only move the problem. A join begins with P and B entitled to serve without J and the controllers, and ends with J entitled to serve without P and B. The two rights must never overlap, so P gives up its own before it sends the message that grants the other. If that message is lost and the partition follows, neither side has a right. Publishing J as a member earlier would only call the same wait the failure of a member. Leases would bound the wait, but make P1 and P2 depend on clocks, and deny J the shard whenever P and B die first.
