# S2: a server that lost 5% of its packets was removed late or never

- **Found by:** a developer (a model), in the measurements of [G1](G1-slow-server-stays.md).
- **Symptom:** It was removed after 17 s, after 40 s, and not within 85 s.
- **Cause:** TCP repairs most losses at once, so its probes are overdue for under a sixth of the time.
- **Fix:** `PacketLoss` counts the heartbeats whose requested reply never arrives, although 32 later ones do. Sampling starts after a gap between arrivals, or when the peer's heartbeat lacks an echo that is due, and a pause of either server cancels it. The wire format is unchanged.
- **Cost:** Up to 480 more heartbeats a second for each server, and their replies, while datagrams are being lost.
- **Limit:** A loss below 3.25% of the round trips is tolerated by design, since 1% in each direction must remove nobody.
- **Tests:** `SlowServerScenarioTest.removesServerThatLosesFewPackets` and `removesServerThatLosesFewInboundPackets`.

## Failed attempts

Halving the decay of the harm removed it in one of two runs, and nears the pauses of 150 ms every 2 s, which must remove nobody.

Commits d28c6d2 and f8c40be counted the heartbeats whose requested reply never arrived, although 16 later ones did. A peer was overdue at 4.5% of its round trips plus twice the others' rate. On real processes, that removed the server after 7.5 to 11.4 s in eight of eight runs, and nobody at 1%, or at 5% on all links. It was undone, because it needs a sample every 25 ms, and no trigger for that was right:

| Trigger | Result |
|---|---|
| A late probe | A server that lacked CPU time was reported with a slow network |
| A missed heartbeat | 5 of 10 real runs kept the server, whose own frequent heartbeats hid the gaps. An idle simulated fleet exceeded its limit of 250 heartbeats a second |
| That, or the peer's sampling | That fleet reached 554 |

That "missed heartbeat" was a missing round trip, which needs no loss. The new triggers look at each direction.

The second version at first compared a lossy peer with peers that it had not sampled. With 5% loss on all links, the link that started to sample last seemed clean, and a healthy server was removed, in the simulator and on real processes. Two other peers are now sampled as well, and only sampled ones count. The samples also made the adaptive timeout decay within a second, so that now decays by time.
