# MR3: three healthy members wait for a boundary after a disturbed move (open)

- **Found by:** an independent tester of the fix of [RV3](RV3-learner-of-a-handoff.md) (a model).
- **Symptom:** A member restarted during a move, and the controllers stopped within 20 ms of a later handoff. Appends timed out until they resumed. No entry is affected.
- **Cause:** The learner was a witness meanwhile, and stays a holder until the move ends. Writes wait for the boundary whenever a holder is not a member.
- **Not fixed:** Without that wait, a salvage could apply a former holder's replaced records, as in [GH2](GH2-replaced-delete-before-append.md). No change was tried.
- **Test:** `BoundaryOutageScenarioTest.handoffDuringAMoveNeedsOneDecisionAfterAMemberRestarted`, expected to fail.
