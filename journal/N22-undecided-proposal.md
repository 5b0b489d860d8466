# N22: an undecided proposal blocked healthy shards

- **Found by:** an independent tester of the core (a model).
- **Symptom:** With the controllers down, a learner that returned and died, or a partition of 3 s, stopped shards whose members were healthy.
- **Cause:** A proposal may have been decided unnoticed. So commits wait for a proposed joiner, and stop after a proposal to continue alone. Both were sent without a leader, or to one that had been silent for up to 3 s.
- **Fix:** Both need a leader that has answered within 1.25 s. For a join, a peer's report of that suffices, since peers relay proposals.
- **Open:** The controllers can still fail within that time, after either proposal (E7). No change at the primary alone can close it: it sees the same whether or not the join was decided, and if it was, the joiner may later take over, and would lack whatever committed without it. Joins in two phases were not attempted.
- **Test:** `ControllerOutageScenarioTest`, with the open case expected to fail.
