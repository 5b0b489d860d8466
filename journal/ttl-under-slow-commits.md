# Slow commits stopped a shard's TTLs

- **Found by:** a tester (a model), who saw a TTL end 54 s late under saturation and faults. The simulator shows this mechanism, which was not confirmed on that run.
- **Symptom:** With syncs of 800 ms, every append succeeded, and a log with a TTL of 10 s still existed after 30 s.
- **Cause:** The TTL clock [stops](HC2-ttl-during-outage.md) once a commit has taken 400 ms, and then for as long again. That protects an access which a stall has delayed, but it added up over all stalls. Such an access needs only the time of one.
- **Fix:** A second clock of the primary stops only for pauses, and for stalls of over 2 s. Each timer notes the difference of the two at the log's last access. A log also expires once it has been idle for its TTL and 10 s by the second clock. That never runs faster than real time, so no log expires early.
- **Rejected:** Omitting the second stop after a short stall: the TTL would still run at half speed, and the retry of a refused access could find its log deleted. Replicating the second clock: a read waits for a change whose sample is at most 0.5 s old, which a commit of 800 ms never provides.
- **Cost:** 8 bytes for each timer.
- **Limit:** A new primary and an evicted timer resume from the first clock, so the log is then later by what the stalls had skipped. The expected failure `slowCommitsDelayATtlByAtMostTenSecondsAcrossAFailover` shows that for a new primary.
- **Tests:** `TtlFailoverScenarioTest.ttlRunsWhileSlowCommitsSucceed` and `slowCommitsDelayATtlByAtMostTenSecondsAfterEachAccess`, which failed before, and `logInUseOutlastsSlowCommitsAndAnOutageAmongThem`.
