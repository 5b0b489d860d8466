# A server with a slow uplink was suspended every 10 s

- **Found by** a developer (a model), when `SlowServerScenarioTest.serverThatRelapsesAsAPrimaryRemainsABackup` ran with suspensions again.
- **Symptom:** At 60 kB/s, a server that had no primaries and kept up as a backup was suspended at 42.4, 52.5 and 62.6 s of simulated time.
- **Cause:** Its own probe for a wrong MTU. The 2,000 bytes occupy that uplink for 33 ms, so every peer and the leader heard nothing. Such a link gets one every 10 s.
- **Fix:** If the last padded probe was late by half of `min-suspension-timeout`, the server announces the next like a garbage collection. The first one on a newly slow link can still suspend it.
- **Failed attempt:** A notice in the same tick. It shared a frame with the padding, or queued behind it, so two peers got it too late. It now precedes the probe by one tick.
- **Cost:** One small message to each peer, at most every 2.25 s. A real pause in the next 60 ms is noticed later by the announced time.
- **Test:** That test. It counted removals, which a suspension also is, and now counts verdicts of slowness. It was run only in the simulator.

With the fix, the save p99 in the 2 s after the first second rises by 1% to 17% at 40 kB/s, over 14 seeds. That case has its limit of 25% again. At 30 kB/s it was -2% to 32% over six. At 25 kB/s it is 33% to 65% in six of eight. The expected failure has both rates, and watches each for 20 s more. These were not compared with the same seeds before the fix.
