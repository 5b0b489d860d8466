# ML3: the same packet loss on all links removes one of three servers

- **Found by:** an independent tester of the failure detection fixes (a model).
- **Symptom:** With 5% loss on all links of three real servers at 1,000 to 5,000 appends/s, an arbitrary one was removed as `slow:network` in 5 of 6 trials, after 11 to 53 s. Every shard then had two copies. The cores were shared, so a lack of CPU time may have contributed. Commit b3a7ebc does it too. The run of 30 s in [KC3](KC3-sampling-caused-loss.md) had removed nobody.
- **Cause:** Not established on real processes. In the simulator, random stalls of TCP with the same distribution on every link suffice: by chance, one server's harm reaches the limit while the others still count as punctual. The loss of heartbeats is not needed: with stalls of a fixed 200 ms, the same one of five seeds removed a server with and without it.
- **Fix:** [The leader](slowness-at-the-leader.md) compares a server's links with the others. It was tested only in the simulator.
- **Test:** `UniformLossScenarioTest` failed with 9 of 10 seeds, including the default. It stalls whole links with exponential backoff. Their rate was chosen to show the symptom, and not measured on real connections. The simulator's own packet loss, which has no backoff, removed nobody in 68 runs of 60 or 90 s.
