# KC3: the sampling of packet loss caused the loss that it measured

- **Found by:** an independent tester of the fix of [S2](S2-low-packet-loss.md) (a model), which caused it.
- **Symptom:** Behind a firewall that admits 200 datagrams a second, one short gap removed a healthy server for good.
- **Cause:** The samples exceeded the limit, and each lost one requested more.
- **Fix:** Real loss also makes TCP retransmit, and a limit on UDP does not. So a server samples, and counts a peer as lossy, only while the network has delayed two of that peer's probes by `slow-peer-delay` within 10 s. A pause or a slow disk does not count.
- **Measured** on three real servers at 2,000 appends/s, in one run each: behind that limit, the server was removed after 4.5 s before, and now stays, also after an outage of 150 ms. A loss of 5% in both directions removed it after 4.2 s before and 5.8 s now, and inbound loss after 8.7 and 8.6 s. 5% on all links removed nobody.
- **Cost:** At 200 appends/s, real servers removed one with 5% inbound loss after 11 to 17 s in six runs, against 6 to 9 s in five before. Over ten simulated seeds, 5% inbound loss is detected after 7.5 s instead of 6.9 s on average. A loss of datagrams alone, which delays no write, removes a server only through silence.
- **A failure on the way:** `SlowServerScenarioTest.removesServerThatLosesPackets` exceeded its limit for the p99 after the removal. The samples raised that p99 by 15% to 26% over six seeds, and by 16% to 23% before this fix. They are now halved after the verdict, which leaves 5% to 11%, and delays a readmission by a few seconds.
- **Tests:** those of `NoisyClusterScenarioTest` with `DatagramRateLimit` in their names.
- **What remains:** If the probes of a server behind such a limit are also late again and again, the samples still removed it, until they were [deleted](slowness-at-the-leader.md).
- **Failed attempt:** Samples left in bursts of five, and a loss counted only if the next sample of its burst was answered, since a rate limit drops the end of a burst. Once 15% were lost otherwise, sampling stopped for a minute. On real processes the server kept its shards, and 5% loss was still detected in 5 to 7 s. But it exceeded the same limit of the p99, and with five simulated peers, the samples of some still displaced all heartbeats of others.
- **Rejected,** by reasoning: checking the plain heartbeats while sampling is suspended. The peers would not suspend it at the same time, so the samples of one would displace the heartbeats of another.
