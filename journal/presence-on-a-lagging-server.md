# A tab saw an earlier presence value on a lagging server

- **Found by:** a developer (a model), as the remainder of [an earlier fix](presence-falls-back-or-stays-missing.md).
- **Symptom:** A tab that moved to a server which lagged by over 3 s showed that server's earlier value. A connection that the tab had seen leave returned with its earlier value at any lag.
- **Cause:** A tab could not ignore an earlier state for good, because a gateway dropped each change to an equal value. After the values A, B and A, it could hold A under the first sequence for ever, and a tab with B would have kept B. A tab also forgot the order of a connection that had left.
- **Fix:** A gateway forwards each change of an epoch or sequence, so it always ends at the primary's order. A tab ignores every earlier value, and retains the order of the last 10,000 removed connections. A sequence rises only with a different value, or each failover of a primary would send every state to every tab.
- **Rejected:** Updating the gateway's copy without a frame. That corrects later listings, but not a tab that already has one.
- **What remains:** Servers of 0.3.0 pass on no sequences, so their earlier values still apply after 3 s. A removal by timeout has the order of the last value, since its owner may return with that one, so a lagging server can show that last value again.
- **Cost:** Each move of a tab sends its state to its room once, like one change.
- **Tests:** `presence-order.test.ts`, `PresenceScenarioTest.gatewayLearnsTheSequenceOfAnEqualValueButNothingFromAFailover`, and "a gateway forwards a later epoch" in `presence.test.ts`. "A listing from a lagging server" there had asserted the fall back after 3 s, and now asserts its absence.
