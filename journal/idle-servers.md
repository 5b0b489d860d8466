# Idle servers and idle shards

## Problem

On one machine of 32 cores, 100 idle servers took 8% of a core each, and 300 never formed a cluster. The target was 400 within 2 minutes, at 1% of a core and 200 MB each.

The first measurement split the cost by thread. With 24 idle servers of 11 peers each, on a shared machine:

| Time since the start | Event loop | Compilers | Wake-ups of the loop per second |
|---|--:|--:|--:|
| 0 to 10 s | 7.0% | 12.9% | 467 |
| 50 s | 2.8% | 2.2% | 464 |
| 150 s | 2.7% | 0.25% | 457 |

A server had then spent 5.4 s on compiling the code with which it does nothing, and 1.4 s on its start. For 400 servers, that alone is 85 s of the whole machine.

## Probes

Each peer got a heartbeat and a probe every 100 ms, and each of those woke both ends. The detector needs them for one case only. A paused backup is noticed by the record that waits for it. A paused *primary* is noticed by nobody, since its client only waits for a new view.

| Option | Verdict |
|---|---|
| Probe only while a request waits, and let the client report an overdue primary | The cheapest, but the released clients report nothing |
| Probe one peer per tick, in turn | Every server is probed ten times a second on average, but the gaps are random, up to a second |
| A state per link | More states, and the verdicts compare links anyway |
| **One monitor per server at the full rate, all others every 2 s, and an alert that restores the full rate within one hop** | Chosen. The worst case stays 100 ms. |

The price: the first probe after the pause of an idle primary comes after 50 ms on average, and came after about 10 with 11 peers. A cut between two idle servers is noticed after up to 2 s, or at the first request. Clusters of up to six servers therefore keep the full rate, where it costs little.

With rounds of 1 s, the loop's wake-ups fell from 460 to 97 a second. Its CPU time only halved, to 1.3% to 1.5% at a load average of 120: code that runs seldom stays in the interpreter, and out of the caches. A profile was flat, with 70% in Java code. So the rounds became 2 s, the most that the lifetimes of clock readings and space reports allow.

**What failed.** At first, an overdue heartbeat also kept the full rate. Servers then stayed there for 20 s: an alert aligns their ticks, and two aligned servers often echo an old counter.

**What the new timing exposed.** An isolated primary whose two backups timed out 50 ms apart removed the first alone, and ended as the only member. It now waits for the second.

## Ticks

Every replica was ticked every 100 ms, and visited a dozen more times for each report. A replica is now ticked only from a request or a change until it has no work. A sweep reaches each once in 10 s, which expires sessions and bounds the damage of a missing wake-up. Shards with TTLs or retention stay active, since their clock counts ticks. The clock of any other shard must skip its idle time, or its first TTL would start with 30 s of grace.

With 120 replicas this saves little. With 15,000, see [mass-reconfiguration.md](mass-reconfiguration.md).

## 400 servers on one machine

Without C2 and G1, a server needs 0.5 s of compilation instead of 5, and 102 MiB instead of 171. That was not enough. On 32 idle cores, with the changes above, one run each:

| JVM options | Result |
|---|---|
| The defaults | Not formed after 100 s; 31 elections |
| C1 and the serial collector | Not formed after 125 s; 87 elections; 5,853 warnings that no leader responds; controllers of 715 MiB |

Nobody was suspended, so the detector was not the cause. The likely loop, inferred from those counts and the code: each node had a session of its own, and Linux divides time among sessions first, so the leader got one server's share, 8% of a core. After 3 s without its answer, a server reconnects and fetches the whole view, in case of a rollback. That is 800 KB for the leader to send, and 16,000 configurations to decode. The command that waited for the cluster also asked for a status every 10 ms, and read all shards at once in each attempt.

A local cluster with more than two servers a core now runs them at nice 15 in one session, with those JVM options and five times the timeouts. Its start is paced, and so is its health check. These were not measured apart.

With those changes, 60 servers with 8,000 shards on 5 contended cores formed without an election. But 30 s later each still took 6.5% of a core, which was all there was: the delays kept every server at the full rate of probes, and 78 times a server that had not run blamed the leader and reconnected. So a crowded cluster also sets `heartbeat-interval` to 250 ms, and a server gives the leader time to answer after its own pause.

**The target is still missed.** Two later runs of `cluster start --servers 400`, on virtual machines of 32 cores and 64 GiB, ended with "not healthy after 120 s".

| Run | Course | CPU and memory of a server afterwards |
|---|---|---|
| `5730f5ab` | All shards served, but 9,236 lacked a replica. The 8 GiB disk filled, which spoils the run. | 6.6% of a core, 148 MB |
| `19114a57`, with enough disk, on a host that took over a tenth of the CPU time | All shards served, and only 296 lacked a replica. Then 14,919 did, and the leader stopped answering. There were two further elections. | 5.3%, 167 MB, with no core idle |

In both, the most frequent reason for a removal was a slow disk. All 400 servers share one, and each syncs its view at every change, so every removal adds to the cause. That loop is inferred, and was not tested.

The fetch of the whole view was [fixed later](whole-view-after-a-stalled-leader.md).

## CPU at the density of `fleet`

Read confirmations remain 42% of the sends. Fewer need a smaller read quorum, which is impossible while any single member may take over, or a lease, or a wait: [a round every 4 ms](read-confirmation.md#fewer-confirmations-at-low-density) saved 15% for 2 ms of latency. Nothing further was built.
