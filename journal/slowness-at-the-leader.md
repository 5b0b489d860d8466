# Slowness is judged at the leader

## Problem

A slow server delayed saves for 3 s or more, and a primary or a controllers' leader with a wrong MTU stayed in office. Each server guessed from its own links who was at fault, gossiped the guess, and sampled packet loss with extra heartbeats. Four known issues were wrong guesses or their cost. The new [rules](#the-rules) are at the end.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What is measured | The existing probes, which wait behind the records and carry the disk's lag | The delay of acknowledgments. It says nothing about a primary or an evicted server, and the large packet that a wrong MTU drops may come from a client. Not built. |
| Who decides | The leader, which alone sees the links between the *other* servers | Two observers and gossip, which removed one of three servers under equal loss |
| How soon | 375 ms if a spare server takes the place, and 3 s if that costs a copy | One timeout for both |
| Packet loss | Only the delay that it causes. Overdue time decays at a tenth instead of a fifth. | Sampling by heartbeats, which [caused the loss that it measured](KC3-sampling-caused-loss.md) |
| A wrong MTU | Padded probes, to one peer at a time, and rarer on a slow link | Padding only a connection's first probe, which misses a later change |

## Results

`bench failure` with `append-only` at 10,000 appends/s on four servers of one core, five clusters side by side on an idle VM with 32 AMD EPYC vCPUs. One run each, of commit 0b06eb43, which had the first rules below.

| Fault | Removed after, ms | Longest save | p99 before; from 1 s on | [Earlier](G1-slow-server-stays.md) removal, in other runs |
|---|--:|--:|--:|--:|
| `slow-network` | 702 | 118 | 13; 12 | 4.0 s |
| `lossy-network` | 657 | 683 | 13; 12 | 3.4 s |
| `low-bandwidth` | 642 | 503 | 21; 24 | 3.4 s |
| `cpu-quota` | 113 | 168 | 30; 25 | 7.5 s |
| `slow-disk` | 1,017 | 235 | 16; 40 | |

No save failed or lacked a copy. Four of the five runs also had one needless [suspension](suspension-on-silence.md).

With packets dropped by the kernel, on five servers on a busy machine, one run each: a loss of 15% was judged after 0.5 s, and one of 5% after about 2 s. A wrong MTU cost saves up to 1.1 s. Directly after another server's verdict it cost 3.6 s, and the loss of 5% mattered for 6 s: a shard lacks at most one slow member. The deposition of a leader was tested only in the simulator.

**The code did not get shorter.** The peers' package, the members' policies and the leader's had 3,975 lines in 4cc2db7, 4,713 with the suspension, and 4,798 now. `PacketLoss`, `Verdicts`, `SlowServers` and `IsolatedServers` are gone, but the policy, the padding and the threshold took their place. `TransferProgress` can go only when transfers have their own connection.

## What failed

| Attempt | Result in the simulator |
|---|---|
| A verdict needs most peers at 375 ms | A server that lost 5% of its inbound packets stayed, since loss delays its links in turn |
| Counting the 40 ms before a reply is overdue, too | It found that server, but raised the tail on noisy hosts, and made stalls of 200 ms every 2 s slowness |
| Two peers at 375 ms suffice | Equal loss on all links singled out a server in its first second. So that suffices only while no other link is late, and late links add a margin. |
| Each repeated suspension delays the return of primaries | The decisions of one suspension counted as a relapse at only some peers. One primary returned to a server short of bandwidth, too little load for a verdict, and the p99 stayed at 43 ms. |

## Costs

- With a spare server, one that loses 1% of its packets can be exchanged. It used to stay.
- An idle cluster of three notices a loss of 5% some seconds later, since only probes show it. [More probes](idle-link-that-loses-packets.md) have ended that.
- A delay below 40 ms is still tolerated.

## The rules

Overdue time accumulates, other time subtracts at a tenth of that rate, and 10 [nearly](slow-verdict-outlasts-a-start.md) punctual seconds clear it. A server that pauses for 150 ms every 2 s thus accumulates nothing.

The leader finds a server *slow* if all of these hold:

- Most of its peers have accumulated an eighth of `slow-peer-timeout` (3 s). If the other links are never late, two such peers suffice while most have some overdue time.
- One peer has accumulated all of the timeout. With a spare server that is not needed, for one server in eight, and not within 2 s of another's suspension.
- Its links were recently overdue for four times as long as those between the other servers, and for a second more if over a fifth of those are late too. If they were overdue at all and no spare server permits an early verdict, that margin is a quarter of the time. Without it, `UniformLossScenarioTest` removed a healthy server in 5 of 18 seeds, each while the other links happened to be punctual. With it, seed 17 still does.
- Fewer than half of the servers are late. Overload and loss on all links therefore make nobody slow, though a long stall can still be [silence](suspension-on-silence.md).

The verdict ends when most peers have no overdue time left, or the other links are half as late. A slow member stays if the shard already lacks a slow member, or if no healthy server can replace it. Only in a cluster of three is it removed anyway, and writes have two copies until it returns. In a larger cluster, a slow server becomes a witness when no other can, unless its disk stalls.
