# HC1: one machine's clock deleted logs during an outage of the others

- **Found by:** an independent tester of histories (a model).
- **Symptom:** A machine with a server and a controller was 2 h ahead. After an outage of the other two for 9 s, 9 of 30 logs had expired an hour early.
- **Cause:** The [cluster clock](cluster-clock.md) dropped readings after 5 s, so that machine's two nodes became the majority.
- **Fix:** The last readings of the watched peers and the controllers stay. Their median is an upper bound of the time, so an old reading can only delay it. A server that starts during the outage has no such readings, so a log expires only once most of those nodes have reached its time, or all that were ever read.
- **Rejected:** One vote for each host address misses containers with their own addresses. Applying the stricter rule to tokens too would let a clock that is behind accept expired ones whenever some nodes are down.
- **Cost:** While half of the nodes are silent, a forward correction of all clocks has no effect. If they were never read, one clock that is behind delays the expiry of logs.
- **Tests:** `WrongClockScenarioTest.machineWithAWrongClock*`.
