# HD2: a restarted controller never rejoined on a slow link

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** With a log of 3.5 MB at 8 Mbit/s, it stayed unreachable, and the next failure left no leader.
- **Cause:** The log is one message. It was requested again after 2 s, and the connection closed after 3 s.
- **Fix:** A connection has one such request at a time, and its timeout is eight times the duration of the last attempt, between 3 s and 3 minutes.
- **Failed at first:** On real processes, the leader then sent the missed entries as one message, and closed its own connection in the same way. The rule now covers every large message.
- **Measured:** It rejoins after 39 s at 8 Mbit/s, and after 43 s at 5 Mbit/s, in one run each.
- **Cost:** A source that dies meanwhile is given up after 3 s instead of 2, or later on such a link.
- **Test:** `StalledFollowerTest.rejoinsIfTheLogTakesFiveSecondsToArrive`.
