# Added servers got no replicas

- **Found by:** an independent tester of the core (a model).
- **Symptoms:** With full disks, the runbook says to add servers. They stayed empty, and appends kept getting 507. A server that joined the largest host or zone stayed empty too.
- **Cause:** A server gives replicas only if it is near the mean of its group. Servers with low disks were left out of the group, so the mean was that of the empty ones. In the second case the group was the whole cluster, whose mean is raised by small domains that need a replica of every shard.
- **Fix:** A low disk counts in the mean if it has more replicas than the receivers. Each zone, host and server is also balanced by itself.
- **Rejected:** Counting every low disk. One with few replicas would lower the mean, and leave the others uneven. Letting any server give that has two more than the receiver would scan all shards for each receiver in a balanced cluster.
- **Tests:** `PlannerTest.addedServersTakeReplicasFromLowDisks` and `serverThatJoinsTheLargestZoneTakesReplicasOfThatZone`.
