# A drained server was no spare, and a decommissioned one still counted

- **Found by:** an independent tester of histories (a model) found the first symptom, and an independent tester of the core (a model) the other two.
- **Symptoms:**
  1. With one of four servers drained and another killed, every append had two copies.
  2. A cluster of three that had once decommissioned a fourth server took a member back after each 2 s stall, so every stall delayed its logs again.
  3. A full server left its shards because three peers had room, although one of them was drained. No replica could move, and the server never received the deletes.
- **Cause:** Several places decided which servers count, each in its own way, and the view did not tell a drained server from a decommissioned one.
- **Fix:** The view has the drain state. `ServerInfo.mayStoreCopy` is the one rule for witnesses, suspensions, spare peers and `hasSpareServer`, and `WitnessRanking` puts a drained server last. Only the rules that *move* data, which are the placement, the drills and leaving a full disk, exclude it.
- **Format:** The boolean `draining` became the ordinal of the state, with the same bytes for the first two values. An earlier view shows a decommissioned server as draining, so the first registration after an upgrade republishes it. A forced recovery now keeps the state too.
- **Cost:** A drained server that was stopped and not decommissioned counts like any spare that is down: a slow member of the other three then stays until it fails, since no witness could replace it. A decommission waits while the server is a witness.
- **Tests:** `CopyTopologyScenarioTest.drainedServerStoresTheThirdCopy` and `RetiredServerScenarioTest`; all their cases failed before.
