# RV4: a resumed learner vouched for controllers that had failed

- **Found by:** the developer (a model), by running three scenario tests under 30 other seeds. They had once failed when `view-copy` was written at every change of the view.
- **Symptom:** A learner paused, the controllers failed, and the learner resumed. The primary proposed its join seconds into the outage, so the learner's next failure blocked a shard with two healthy members.
- **Cause:** The leader's answer to a report had waited in the paused process. For 1.25 s the learner told its peers that it reached a leader, and a primary without its own connection relies on that.
- **Fix:** An answer that arrives over 1.25 s after the first unanswered report does not show a responsive leader. The answer to the next report does.
- **Cost:** One round trip to the leader after a pause.
- **Test:** `ControllerOutageScenarioTest.learnerPausesBeforeTheAnswerToItsReportAndFailsAgain`. The case needs a pause within one round trip, and was not run on real processes.

## The other failures

The extra write only shifts the simulator's random numbers. These fail about as often without it, under other seeds.

| Test | Cause |
|---|---|
| `FailureDetectionTest.restartedServerIgnoresHeartbeatsForItsPreviousProcess` | Its delay of 300 ms can cause a failover. The handoff back, 3 s later, raises the version. |
| `FailoverScenarioTest.backupTakesOverIfThePreferredSuccessorDoesNot` | The wait of 125 ms for the preferred successor ends at the next tick of 100 ms, which can be just after the test's 600 ms. |
| `ControllerOutageScenarioTest.controllersFailJustBeforeAJoinAndThenTheJoiner` | Its precondition began to count acknowledgments after the only one was sent. It now begins earlier. |
