# KC3: the sampling of packet loss causes the loss that it measures

- **Found by:** an independent tester of the fix of [S2](S2-low-packet-loss.md) (a model), which caused it.
- **Symptom:** Behind a firewall that admits 200 datagrams a second, one short gap removes a healthy server for good.
- **Cause:** The samples exceed the limit, and each lost one requests more.
- **Open.** The fix of S2 stays, since packet loss is far more common than such a limit. Two tests of `NoisyClusterScenarioTest`, ending in `DatagramRateLimit`, are expected to fail.
- **Failed attempt:** Samples left in bursts of five, and a loss counted only if the next sample of its burst was answered, since a rate limit drops the end of a burst. Once 15% were lost otherwise, sampling stopped for a minute. On real processes the server kept its shards, and 5% loss was still detected in 5 to 7 s. But the simulated p99 after a lossy server's removal exceeded the limit of `SlowServerScenarioTest` by 5%, probably from a quarter more samples. With five simulated peers, the samples of some also still displaced all heartbeats of others. Bursts of four are untried.
