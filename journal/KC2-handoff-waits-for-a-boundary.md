# KC2: a handoff during a move waited for a second decision

- **Found by:** an independent tester of the fix of [GH2](GH2-replaced-delete-before-append.md) (a model). It was a regression of that fix.
- **Symptom:** The controller stopped during a drain. 7 of 300 logs accepted no append, although their shards had three healthy members.
- **Cause:** A learner made the shard count as lacking a member, so its new primary waited to record a boundary.
- **Fix:** It records one only if some holder is not a member.
- **Test:** `BoundaryOutageScenarioTest.handoffDuringAMoveNeedsOneDecision`.
