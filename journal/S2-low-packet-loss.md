# S2: a server that lost 5% of its packets was removed late or never

- **Found by:** a developer (a model), in the measurements of [G1](G1-slow-server-stays.md).
- **Symptom:** It was removed after 17 s, after 40 s, and not within 85 s.
- **Cause:** TCP repairs most losses at once, so its probes were overdue for under a sixth of the time.
- **Fix:** `PacketLoss` counts the heartbeats whose requested reply never arrives, although later ones do. A pause or a busy machine loses none. The wire format is unchanged.
- **Failed attempts:**
  - Halving the decay of the harm removed it in one of two runs, and nears the pauses of 150 ms every 2 s, which must remove nobody.
  - Counting a request as lost at the first later reply took reordering for loss, and removed healthy servers on links with jitter.
  - Sampling only the suspect peer removed a server when all links lost 5%, since the other rates lagged.
  - Sampling every late peer adds load to one that lacks CPU time.
  - Sampling only after a missed heartbeat left the server in 5 of 10 real runs: its own frequent heartbeats hid the gaps. A server now also samples when its peer does.
- **Cost:** Up to 40 heartbeats a second and their replies for each peer, while one misses heartbeats.
- **Limit:** A loss below about 2.5% in each direction, or 5% in only one, is tolerated or noticed late, and some appends then wait for retransmissions.
- **Tests:** `SlowServerScenarioTest`: `removesServerThatLosesFewPackets`, `keepsServerThatLosesOnePercentOfItsPackets`, `removesNobodyWhenAllServersLoseHeartbeats`. The first used to drop 0.5% of everything to imitate TCP at 5%. It now also drops 5% of the datagrams, as the real fault does.

Clusters of four servers shared four busy cores, and the kernel dropped packets:

| Loss | Result |
|---|---|
| 5% of one server's, eight runs | Removed after 7.5 to 11.4 s |
| 1% of one server's | No removal in 60 s |
| 5% between all servers | No removal in 60 s |
