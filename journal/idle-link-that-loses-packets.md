# An idle server that lost packets stayed for up to 35 s

- **Found by** a review of changed tests (a model): the limit of `OutboundLossScenarioTest` had doubled to 30 s.
- **Symptom:** With the original 15 s, 19 of 20 seeds failed, and 4 exceeded even 30 s. One of three idle servers loses 5% of its outbound packets.
- **Cause:** Only a frame can be lost, and an idle link carries at most 80 a second. By estimate it was overdue for a fifth of the time, most of which the decay took away. A cluster of three needs 3 s of overdue time.
- **Fix:** While a link has overdue time that is due to the network, and neither a verdict nor a spare server exists, each reply starts the next probe after 4 ms. The link then behaves as it would under load. The interval still grows with the peers' delay, so an overload gets no more probes.
- **Result:** 1 to 9 s over 30 seeds, against 11 to 35 s over 20. It was measured only in the simulator.
- **Cost:** Up to 250 probes a second on each of two links, for as long as the overdue time lasts.
- **Rejected,** by reasoning: a lower threshold while the other link is punctual. [Equal loss on all links](ML3-equal-loss-on-all-links.md) looks like that for its first seconds.
- **Test:** `OutboundLossScenarioTest`, with 15 s again.

`UniformLossScenarioTest` failed with seed 17 before, and now passes with seeds 1 to 70. The failure was rare, so that does not prove it gone.
