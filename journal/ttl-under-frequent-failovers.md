# Frequent changes of the primary delayed a TTL beyond a tenth

- **Found by:** A review of this journal (by a model).
- **Symptom:** With a TTL of 1,000 s and a failover every 2 s, the TTL time hardly advanced.
- **Cause:** A new primary resumes at the [last sample](replicated-ttl.md), and samples were a 400th of the shortest TTL apart.
- **Fix:** A young primary samples every 50th of its tenure, but at most ten times as often as an old one. A change loses that, so short tenures lose at most 2% in all, or a 4,000th of the TTL or a tick each.
- **Rejected:** A last sample before a handoff, which misses crashes. Crediting the successor with half an interval, which could expire a log early. A sample at every tick, which adds load when a server has just failed.
- **Cost:** By calculation, about 110 more samples of a few bytes for each takeover of a shard with a TTL.
- **Test:** `TtlFailoverScenarioTest.frequentFailoversLoseLittleOfALongTtl`
