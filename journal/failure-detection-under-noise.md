# Failure detection under noise

## Problem

At [402 servers on noisy machines](where-the-time-goes.md), failure detection took a third of the event loop, with ten times the needed heartbeats, and 23% of the shards were degraded. The first placement took 48 s.

The simulator shows the same once three servers share a host that stalls at random: every 40 ms on average, for 3 to 600 ms by a Pareto distribution, with hosts that differ by a log-normal factor. Each message costs 75 µs. With 27 servers and 40 appends and 40 reads per server and second, **a server sent 1,790 messages a second to detect failures, and 560 for its clients.**

## Causes

| Cause | Effect |
|---|---|
| A peer got a heartbeat at every tick after 125 ms of silence, however long its timeout had become. So did all peers after each late tick. | 352 heartbeats a second |
| A peer that had been overdue once got a probe at every tick, for ten times as long | 745 probes and replies |
| A request was followed by a ping after 3 ms, also under a threshold of 300 ms | 696 pings and pongs |
| Each link learned its timeout alone, and never from this server's own pauses | 821 proposals against healthy servers in 40 s. Each doubled the victim's readmission delay, up to 32 s. |

## Changes

- The timeout counts this server's own pauses, and the second longest delay of its peers. One faulty peer therefore extends no other's timeout. The extra heartbeats and the status `LATE` follow the timeout.
- Probes of a peer are 16 median delays apart, up to 375 ms. That changes nothing below 1.5 ms.
- A ping waits for a third of what noise has added to the threshold. A half would feed itself, since the threshold is twice a silence that the ping ends.

| Per server and second, over 40 s | Before | Timeouts and probes | And pings |
|---|--:|--:|--:|
| Heartbeats | 352 | 150 | 152 |
| Probes and replies | 745 | 166 | 173 |
| Pings and pongs | 696 | 285 | 49 |
| View markers | 214 | 50 | 54 |
| Proposals against a silent server, in all | 821 | 0 | 0 |
| Save p50; p99; longest, in ms | 17; 793; 2,003 | 12; 679; 1,255 | 11; 679; 1,597 |

72 real servers on 24 shared machines were far less noisy: the bare save took 18; 74 ms. In one run each, saves took 28; 135 ms with `92e86470` and 27; 114 with these changes, and detection fell from 9% to 6% of the loop's samples.

**The cost:** on those simulated hosts, the longest save in a real pause of one server rose from 1.0 to 1.6 s, which is about the longest without a fault. A quiet cluster has no delays to learn from, and is unchanged. A [silent zone](zone-loss.md#a-silent-zone-is-no-noise) is exempt.

## The first placement

It counted only available servers, and some server of 400 is always slow. A slow server now counts and gets its shards, which the verdict then treats as at any later time. One that its peers cannot reach still does not count.

## The order of pushes

A server's failure changes 120 shards, and the leader needs three pushes, 8 ms apart, to tell 400 servers. It now tells the servers of those shards in the first. That was not timed. The others cannot be left out or delayed, since clients follow any two servers, and by the view rule a server that is behind holds its peers' messages.

## What failed

**A higher margin for a verdict of slowness among noisy links.** The shards that remain degraded in the simulator, 50% against 61%, belong to the one or two noisiest hosts, which the leader finds slow. Without any verdict, 1.4% are degraded, but saves take 16 ms at p50 and 306 at p90, against 11 and 275. So those verdicts are right, and they cost no copy. We tried a margin of 300 per mille instead of 100, with a release below half of it. The noisiest hosts then left and returned four times as often, and 34% stayed degraded. It was not kept.

## What remains

- **Packets.** With these changes, detection is about 400 of a server's messages a second. The rest are requests, confirmations and deliveries, which hardly batch among 400 servers. We found none to remove without delaying them.
- A marker names the sender's whole view. Naming only the last change of its own shards would keep a distant change from holding any message, but changes the view rule and its proof. It was not built.
