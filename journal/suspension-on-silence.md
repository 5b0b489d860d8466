# Suspension on silence

## Problem

A paused server cost a save the whole failure timeout: 573 ms. [The reversible swap](reversible-swap.md) had a model, and [its timeline](measured-failover.md) had shown that silence is a better signal than a late acknowledgment. The [rules](#the-rules) that were built are at the end.

## The decision

| Option | Verdict |
|---|---|
| Each survivor sends a request, and the configuration names a standby | Not built. A backup often has nothing outstanding at its primary, so it would not ask. |
| **The leader writes ordinary proposals in the name of each surviving primary** | Chosen. It needs no new command and no stored field. Each server reports the peers that it could continue with, so the witness is already connected. |

On four servers of two cores at 50,000 appends/s of `append-only`, a pause then cost 60.6 ms. With all packets of one of five servers dropped by the kernel, at 3,000 appends/s on a busy machine, the longest save took 86 ms. Each is one run.

At first, two observers sufficed. A loss of 1% at one server, or a sudden delay on all links, then suspended servers, because two links in retransmission look the same. Hence the leader's own probe, and the majority for a server that answers it.

## The threshold

The design assumed that a wrong suspension is cheap. It costs no copy and no transfer, but under `gemline` it moves 88,000 subscriptions, which delays saves by 180 to 580 ms, and by seconds near saturation.

| Rule | Result |
|---|---|
| Twice the noise, which halves in 3 s, and a token bucket | Young collections of 6 to 50 ms suspended a healthy server every 6 to 11 s. On a shared machine, six such suspensions emptied the bucket, and the real pause took 545 ms. At 150,000 appends/s, three of three runs collapsed. |
| The bucket replaced by a floor that each needless suspension raises | At 75,000 appends/s, three episodes of needless suspension in one run: in the warm-up, after the failover and at the return. The real pause was removed after 98 ms, and the longest save took 199. |
| **Also 1.3 times any peer's pauses of the last minutes, and 8 times the mean delay** | At 75,000 appends/s, none in one run. The pause was removed after 108 ms, but the longest save took 999 ms, for a reason that was not examined. At 150,000, two runs had one and two in the warm-up. The pause was removed after 121 and 225 ms, and the five survivors fell seconds behind. |

The last two rows are `gemline` with 300,000 logs on six servers of two cores, on an idle VM with 32 AMD EPYC vCPUs. The removal is polled every 50 ms. The two rules of the last row were not measured apart. A control without suspensions at 150,000 appends/s was spoiled by its host, which withheld 137 s of CPU time.

## The miss

The target of 50 ms is met in the simulator, and not under `gemline`. No threshold below the collector's pauses is safe, and those reach 50 to 99 ms under load. Shorter pauses must come first. A rising load also still outruns the learned threshold, as those warm-ups show.

## The rules

The threshold is the greatest of these:

| Threshold | Decay |
|---|---|
| `min-suspension-timeout`, 15 ms | |
| Half of `failure-timeout`, if the peer has announced that its garbage collector will stop it within 120 ms. Such a silence raises no other threshold. | Ends after 60 ms |
| Twice the longest silence that this peer, or half of the peers, has survived. A new process starts at 200 ms. | Halves in 3 s |
| 1.3 times the longest silence that any peer has survived; each silence raises it by at most half | Halves in 10 s |
| Six times the mean [delay](slowness-at-the-leader.md) of the peers, which rises with the load | Within a second |
| Three times the greatest of those, after any suspension | Ends after 2 s |
| 1.5 times the silence of a suspended server that then responded; each such case at most triples it | Halves in 10 s, and sooner with more than 8 servers |

The leader probes the reported server. It *suspends* one that two peers report and that does not answer, or that one peer reports and that leaves the probe unanswered for the threshold. A server that answers is suspended only if most of its peers have missed it for twice the threshold. If over a third of the servers are reported, none is suspended.
