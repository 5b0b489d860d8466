# Failover drills

## Problem

With a verdict after 43 ms, the first pause after a start still cost a save 266 ms. `-Xlog:deoptimization` showed why. Within 25 ms of the new configuration, each survivor discarded the compiled code of nearly the whole write path: decoding and encoding a record, committing, applying it, and dispatching a client's message. A record without a change, a witness's stream, a learner in a list and a repeated request are each the first of their kind. The backlog was then interpreted. The Java client has the same traps.

## Options

Four servers of two cores, `gemline` at 50,000 appends/s with one subscriber per log and no reads, on tmpfs, with [Shenandoah](concurrent-collector.md). The cores were reserved, but the rest of the machine was busy. Each row is one run with `--timeline`, and the first also logged its deoptimizations. Times are milliseconds since the pause.

| Option | Configuration received | Installed | Backlog acknowledged | Median shard answers | Longest save |
|---|--:|--:|--:|--:|--:|
| Nothing | 47 | 65 | 149 | 185 | 266 |
| No traps (`PerMethodTrapLimit=0`), which costs the loop a seventh of its user time | 39 | 48 | 68 | 83 | 109 |
| Two whole servers paused during the warm-up, as a bound | 38 | 45 | 57 | 68 | 85 |
| **Drills** | 44 | 53 | 67 | 79 | 106 |

| Not built | Why |
|---|---|
| Removing each trap by hand | There are about 40, some in the JDK's collections, and any edit adds one |
| [The ahead-of-time cache](ahead-of-time-cache.md) by default | It needs 270 CPU seconds on each installation, and does nothing for clients |
| A small cluster inside each starting process | Seconds of CPU time for each start, and nothing for clients either |
| Swaps of an empty shard | The traps are in the handling of records and requests, which it lacks |

I had earlier rejected drills as "handoffs, which run no witness". The mistake was to think of a handoff: a member can just as well propose the real exchange, and the controllers ask for no evidence.

## Design

A server that has been busy for a second takes over one shard from its healthy primary, or exchanges one of its backups for a witness. It does so four times once writes arrive, and four times once reads or deliveries do. One counter would not suffice: an import would use up all drills before the first subscription. Only members' ordinary proposals are involved, so the protocol and its model are unchanged. A third of the simulator's seeds drill.

Peers cannot tell a drill from a suspension, and two suspensions in a minute delay a server's handoffs. A suspension therefore counts as a relapse only where the silence was noticed.

## Costs, and what remains

- Each drill is a real failover of one shard, and about four reconfigurations. It also causes the deoptimizations, but without a backlog.
- A client that connects after the drills is as cold as before. Three servers have no spare, and never drill.
- A drill closes no socket, so a crash has traps left.
- About 45 ms remain between the decision and the last answer. A profile of that time has no dominant site: code that runs once per shard has run only a few times, and is still interpreted.

## Measured again, with short collections

A pause under the whole `gemline` at 50,000 appends/s on four servers of two cores, after 18 s of warm-up. The runs alternated on a busy machine, where one server and the generator had no quiet cores. Times are in ms.

| Figure | Drills | No drills |
|---|---|---|
| Longest save in the pause | 152, 168, 209 | 209, 186, 136 |
| Longest save in the 5 s before it | 241, 223, 187 | 136, 100, 84 |
| Save p99 in those 5 s | 120, 135, 95 | 59, 55, 46 |

Three further runs with drills had 106, 152 and 189 in the pause, and 96, 60 and 228 before it. So no gain showed, but the noise exceeds the 50 ms or so that are at stake. The seconds before the fault were worse in every pair, probably because drills were still under way. The drills stay until an idle machine has decided at the full peak.
