# L3: a server that was slow only as a primary relapsed after each return

- **Found by:** a developer (a model), in the simulator.
- **Symptom:** A server with little outgoing bandwidth kept up as a learner, was readmitted, got its primaries back and delayed their writes for over 3 s, again and again.
- **Cause:** Placement still preferred it, and the handoff was delayed by only 8 to 256 s.
- **Fix:** After a relapse, `SlowRelapses` makes placement prefer other primaries for 15 minutes to a day.
- **Rejected:** A longer delay of the handoff leaves the shards moving, which blocks `admin wait`.
- **Cost:** Only its primaries show whether such a server has recovered, so each restriction ends with one more trial.
- **Test:** `SlowServerScenarioTest.serverThatRelapsesAsAPrimaryRemainsABackup`, `SlowRelapsesTest`.
