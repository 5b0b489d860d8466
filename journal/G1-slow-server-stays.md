# G1: a lossy, delayed or starved server was never removed

- **Found by:** an earlier review of the release (a model).
- **Symptom:** On 2684925, a p99 of up to 10 s, 57,053 failed saves, and removals of healthy peers.
- **Cause:** Only heartbeats and disk stalls were judged, and such a server passes both.
- **Fix:** Probes: see [U3](U3-healthy-servers-removed.md).
- **Tests:** `SlowServerScenarioTest`.

On real processes that shared five cores, no run below removed a healthy server.

| Fault | Removed after | Failed saves |
|---|---|---|
| `lossy-network`, two runs | 3.4 and 3.6 s | 111 and 0 |
| `slow-network` | 5.6 and 4.0 s | 0 |
| `low-bandwidth` | 3.6 and 3.4 s | 14 and 0 |
| `cpu-quota` | 8.1 and 7.5 s | 0 |
| The kernel drops 8%, 15% or 30% of its packets, one run each | 4 to 7 s | 0 after the removal |
| The kernel drops 5%, three runs | 17 s, 40 s, and not within 85 s | 0 after the first 15 s |

The failed saves were rejections by the client's flow control, in runs that shared the cores with a build.

[S2](S2-low-packet-loss.md) covers the loss of 5%.
