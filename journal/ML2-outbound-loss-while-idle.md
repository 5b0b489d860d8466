# ML2: an idle server that loses 5% of its outbound packets can stay a member

- **Found by:** an independent tester of the failure detection fixes (a model).
- **Symptom:** In an idle cluster of three real servers, it was not removed within 30 s in 9 of 18 trials, and its status stayed `up`. Usually one healthy peer handed its own primaries away instead. With 20 to 5,000 appends/s, it was removed in 10 of 10 trials, after 8 to 16 s. Commits b3a7ebc and ec14ed0 miss it too.
- **Cause,** confirmed in the simulator: `PacketLoss.recordArrival` starts sampling after a gap between heartbeats or a missing echo. Once the lossy server samples, its heartbeats leave no gap, and the peer's own all arrive. A peer that has not started by then sends no samples, as the tester's captures also show, and the verdict lacks its second observer until late probes alone supply it. Whether real peers also lack the two late probes that sampling needs was not examined.
- **Fix:** A heartbeat that requests a reply starts the sampling too, if the network has delayed two probes. Without that condition, the samples of [a rate limit](KC3-sampling-caused-loss.md) would start each other. It was tested only in the simulator.
- **Tests:** `OutboundLossScenarioTest.removesServerThatStartsSamplingBeforeItsPeer` failed with 13 of 20 seeds, and now passes with all 7 that were run. Before the fix, an unrelated change of the random sequence had made it pass. `removesServerAfterAGapInItsHeartbeats` adds one gap of 200 ms, and the server is removed with all 20. Both assume that 2% of the frames cost a retransmission timeout. With 5%, starting on both links at once, ten seeds removed the server within 11 s.
