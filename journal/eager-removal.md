# Eager removal

## Problem

Heartbeats removed a silent server after 400 ms. A server with a slow link, packet loss or too little CPU still answered them, and delayed its shards indefinitely. With [witnesses](witnesses.md), a wrong removal costs no copy if a spare server runs, so detection may be early and sometimes wrong. [The manual](../docs/failure-detection.md) has the rules.

## Options

Eight simulated servers whose messages cost CPU time. On the noisy hosts, the run lasts 120 s and has 120,000 appends.

| Detector | Longest save at a death | p99 with one server delayed by 50 ms | Noisy hosts: p99 | Removals per minute | Appends with fewer than 3 copies | Detector messages per second and server |
|---|---|---|---|---|---|---|
| Heartbeats, 400 ms | 400 ms | 102 ms | 255 ms | 0 | 0 | 76 |
| Heartbeats, 24 ms | 27 ms | 102 ms | 265 ms | 43 | 97,163 | 1,180 |
| **Probes on the data path, from 20 ms** | 23 ms | 2 ms | 251 ms | 5.1 | 0 | 1,698 |
| Probes, from 10 ms | 15 ms | 2 ms | 247 ms | 8.1 | 0 | 2,379 |

Short heartbeats miss a slow server and collapse under noise. Probes wait behind the records, so one measurement covers the disk, the network and the CPU. They mostly share a write with a record, and stop when the link is idle. Idle CPU of young JVMs on a shared machine was 4.45% with probes, 4.50% without, and 7.98% with 24 ms heartbeats. A floor of 10 ms is below the pauses of the collector.

A removed member keeps its stream and its acknowledgments, so a short stall needs no transfer. The Spin configuration `rejoin` checks this.

## Wrong guesses

| Observation | Change |
|---|---|
| The first removal made the survivors slow, and they removed each other | A failover raises the wait for a moment |
| Each primary reached its own verdict, which took 90 ms in all | Servers adopt a confirmed verdict |
| With all links slow, everyone was removed | Most peers must be punctual |
| Health checks kept an idle cluster on a saturated host reconfiguring | The timeout falls only while records flow, and each undone verdict raises the wait |
| A server short of bandwidth recovered as a backup, and became primary again | Handoffs to it back off |
| Two slow members left a sole member, whose pause cost 1.58 s | A shard lacks at most one slow member |
| Two peers reported each other. A third server's verdicts oscillated, and the notices multiplied without bound (seed 9266331). | Only a server's own evidence discredits a report |
| A restarted server recorded the heartbeat echo for its predecessor, considered the sender silent, and fenced its shards every 500 ms (seed 9259982) | Echoes above the own counter are ignored |

The last two were the only failures in a campaign of 50,000 seeds, each with about 160 proposals. After the fixes, both seeds and 14,000 new ones passed.

## On 48 machines

The hosts were very noisy, with a median save of 15 to 28 ms. An early version ran `fleet` at 18,000 appends/s beside 2684925, once.

| | Eager removal | 2684925 |
|---|---|---|
| Longest save in each of three pauses | 239 to 418 ms | 2.3 to 3.5 s, with slow hosts besides |
| Longest save under a bandwidth cap | 881 ms | 10 s |
| Failed saves | About 27 | About 2,400 |
| Appends with fewer than 3 copies | 0 | About 1,300/s after a crash |

2684925 had the lower p99 in some calm seconds. The noise exhausted the budget, so a delayed server stayed for 11 s, and one with 15% loss was never removed. Lasting slowness now bypasses most of the budget. In a second run, without a control, delay, loss, a slow disk and a bandwidth cap each led to a removal within about 1 s; about 380 saves failed in its first minute.

## Limits

- **Needless removals remain on saturated hosts.** Three overloaded servers on 2 cores made about 5 per run, and acknowledged 0, 15,217 and 22,004 appends with two copies. With heartbeats alone it was 33,071, 0 and 0. Four servers and the generator on 8 noisy cores removed a healthy member in 10 of 12 runs with a slow server.
- **Two silent servers of four cost 1.2 to 1.4 s,** since each survivor suspects most of its peers and waits for `sole-failure-timeout`.
- **Every change still goes to every server.** The budget grows with the cluster for that reason.

## Without a spare server

On three servers, `large-room` removed healthy members in every run. Letting only lasting slowness justify a removal there gave no proposal in one run on a shared machine, but no better latency (other logs' p99 86 ms), and it fails the test of a 50 ms failover on three servers. It was not kept.
