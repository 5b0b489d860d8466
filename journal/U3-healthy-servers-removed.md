# U3, G1: healthy servers were removed, and slow ones stayed

- **Found by:** the project's benchmark (U3), and an earlier review by a model (G1).
- **Symptom:** Without a fault, up to 362,449 of 6 million saves had two copies. On 2684925, a lossy or starved server was never removed.
- **Cause:** [Eager removal](eager-removal.md) acted on one delay of 20 ms. Six budgets tried to bound its mistakes.
- **Fix:** The budgets are gone. A peer is slow once it has been overdue for `slow-peer-timeout`, and until that has decayed. A server that has just found most peers late, or that two peers find late, removes only failed ones.
- **Rejected:** Turning the probes off leaves G1 and N20 open. A limit of 20 ms would also catch a merely busy server.
- **Two repairs,** found by an independent tester of this change (a model). A server alone in its zone was compared with its own latest round trip, and now with its shortest. A drained server counted as a late peer or as a spare one, which kept a slow member.
- **Cost:** A silent death takes 400 ms again. A delay below 40 ms is tolerated: a simulated server near saturation stays, with a p99 of 110 ms. If the only server of a zone becomes 40 ms more distant, it is slow until it restarts, unless [the other zones do too](distance-of-a-lone-server.md).
- **Measured:** `append-only` at 2.5 times the capacity of 4 shared cores: 0 saves with two copies, against 20,644 before, in one run each. At 151,000 appends/s, all that five cores gave: 0 of 3.8 million. `cpu-quota` was removed after 8.7 s, and `low-bandwidth` after 5.3 s.
- **Tests:** `NoisyClusterScenarioTest`, `SlowServerScenarioTest`. Their limits of milliseconds belonged to the dropped target.
