# KC1: a refused connection blocked healthy shards during an outage of the controllers

- **Found by:** an independent tester of the fix of [GH2](GH2-replaced-delete-before-append.md) (a model). It was a regression of that fix.
- **Symptom:** Within 1.25 s of the controllers' failure, a firewall rejected one server's connections for 0.5 s. 25 of 30 logs then accepted no append until the controllers returned.
- **Cause:** A backup took the refusal for a crash, and proposed a takeover with its tail, above which it acknowledges nothing until the decision.
- **Fix:** It first passes a barrier through the configuration log, as [a join](N22-undecided-proposal.md) does. Without an answer, it proposes a takeover that limits nothing.
- **Cost:** One more round trip to the controllers in the failover after a crash, which a server's shards share.
- **What remains:** The controllers fail between the barrier and the decision, and the refusing primary still runs. The backup cannot know whether its takeover was decided, so it must keep the limit. Waiting for a missed heartbeat before it proposes would slow every failover after a crash, and was not tried. `refusedPrimaryServesIfTheControllersFailAfterTheBarrier` is expected to fail.
- **Test:** `BoundaryOutageScenarioTest.backupLimitsNoAcknowledgmentUntilTheControllersDecide`.
