# Failover at peak load

## Problem

At 250,000 appends/s on three servers of two cores, a pause delayed saves by 1,090 ms in the median, although the server was removed after 420 to 520 ms. The longest save is the oldest one. If the backlog were served oldest first, and faster than new writes arrive, it would take the removal time plus a few milliseconds.

## The timeline

A temporary probe counted each event loop's messages by type every 50 ms, beside each thread's running and waiting time and `-Xlog:deoptimization=debug`. It showed:

1. One survivor took over nearly every shard of the failed server, because it noticed the failure a few milliseconds earlier. It then had 180,000 writes/s as primary, and the other 70,000.
2. The clients' repeated writes reached the new primaries before those had committed their first record, and were refused. A refusal halves a shard's window, and the repetition queued behind all newer writes of the connection. In one run, the hottest shard starved like this for 8.7 s.
3. A client repeated one shard's whole backlog before the oldest write of the next.
4. The removal released the backlog of every shard in one iteration of 50 to 100 ms. The new view, the new primaries' first records and all responses waited for its end.
5. The failover deoptimized the write, replication and commit paths. A third of the loop's samples in the next 400 ms were interpreted or in C1 code, and C2 then occupied a core for over a second.
6. Meanwhile, Linux kept the log's thread or a flush on the loop's core, and left the other core to C2. The loop ran 50% to 70% of the time.

So for a while the survivors completed fewer writes than arrived, and the order was far from oldest first.

## Changes

| Change | Cause | Gain |
|---|---|---|
| A hash of the shard selects the successor, and the other backup waits for it | 1 | The survivors have 142,000 and 107,000 writes/s. The hottest logs make up the difference. |
| `HeldWrites`: a new primary keeps writes until it serves | 2 | No refusals in a failover, where there had been 4,000 to 46,000 |
| `WriteScheduler`: oldest first across shards, and at most 256 KiB unsent | 2, 3 | Saves that are due during the pause finish in order: 510 ms for the first and at most 525 ms for the others, in a run where the servers barely kept up |
| These three together | | Pause 462, 601, 699 ms; crash 184, 265, 345 ms. There is no longest save for each by itself. Storage workers got nice 5 at the same time. |
| `Primary.commitSlice`: the backlog commits in eight iterations | 4 | Alternating with the row above: pause 456, 550, 553 ms, which is within its range; crash 155, 164, 203 ms |
| The commit path reads the member count, the proposed floor and the stall from plain fields | 5 | Three of about ten traps on the hot path are gone. Two members are a `List12` and three a `ListN`, which failed a class check. The time was not measured by itself. |
| A redial that is reset is repeated after 5 ms, not at the next tick of 25 ms | | Seen in one of four crashes, where that server then took 9 ms. The longest save was not measured by itself. |

The successor is only a preference. The controllers refuse a backup that names another, so having both propose the same one would have broken upgrades. If the controller leader fails too, both proposals are waiting when the next is elected, and the spread is left to chance.

The first scheduler let reads bypass waiting writes without a limit, so an overload of reads could have kept the socket full and starved them. Each query now lets one write go ahead.

The scheduler also sends consecutive writes to one shard together. Overloaded with 64-byte entries, on tmpfs, the cluster completed 420,000 to 453,000 appends/s against 361,000 to 372,000, in three alternating runs. That build also had the slices, and flushes at nice 10.

## Result

39a1f64 alternated with c31e454, which also has the other work of that day, on an otherwise idle 32-vCPU VM:

| Longest save, ms | Before | After |
|---|---|---|
| Pause | 610, 744, 787 | 549, 580, 623 |
| Return after the pause | 172, 373, 378 | 110, 139, 167 |
| Crash | 118, 144, 156 | 129, 161, 174 |
| Return after the crash | 179, 256, 269 | 140, 295, 318 |

The old code did far better on this VM than the 1,090 and 275 ms that had been published, so much of the difference from those figures is the machine. The pause improved, though the ranges touch. **The crash did not**: its backlog is small, and the old code met the target here. Six more runs of the new code took 480 to 609 ms for a pause, and 150 to 169 ms for a crash, except for one of 344 ms, which was not traced.

At the `fleet` density on eight cores, a crash took 187, 196 and 229 ms before, and 185, 187 and 194 ms after. Planned changes got no work of their own: in a trace of `add-servers`, the compilers took about three of eight cores, and the longest save coincided with a collection of 73 ms.

## On other machines

Earlier builds, which were not measured again. With the whole cluster and its generator unpinned on 8 vCPUs at 175,000 appends/s, ten runs each, a crash took 137 ms in the median and 225 at worst, and a pause 602 and **797 ms**. The return delayed saves by up to 465 ms. On a third 32-vCPU VM at 250,000/s, a crash took 97, 192 and 121 ms, a pause 643, 556 and 506 ms, and the return up to 528 ms.

With one server per machine, 1% loss of all packets for 5 minutes gave a longest save of 367 ms and no removal. Three rejoins of 3.2 GiB there ran at 71 to 80 MiB/s, where one TCP connection carried 54 MiB/s, with a p99 of 0.82 to 1.08 times its previous value.

## Tried and dropped

Figures marked *noisy* are single runs on tmpfs, beside other work. Some such runs were seconds behind before the fault, so they show a direction only.

| Idea | Result |
|---|---|
| No uncommon traps (`-XX:PerMethodTrapLimit=0`), before any other change | Pause 510 ms, but a crash 948 ms (*noisy*). The overloaded rate was 372,000 to 456,000/s against 420,000 to 453,000, so it risks steady speed. |
| `-XX:PerMethodTrapLimit=1`, so that a method that has trapped once is compiled whole | Pause 876 and 1,678 ms (*noisy*) |
| `dontinline` for six heavy methods, and an empty record every 1,024 so that the first record of an epoch is no rare case | The interpreted and C1 share of the loop fell from 42% to 19%, in a comparison whose reference run was overloaded (*noisy*). Much of the rest is cache misses on old records. Not kept: it would tie JVM options to method names. |
| Keeping the log's and the flush's thread off the loop's core (4fae68f, removed by 90d314a) | The loop's wait for a core fell from about 25% to 2% during the backlog. The longest save did not: 500, 520, 653 ms against 501, 515, 544 ms. At 400,000/s the p99 was 12.4 to 14.0 ms against 12.5 to 29.7 ms. It might pay at a higher load. |

Not tried: a shorter `failure-timeout`, since 400 ms now meets the target, and an ahead-of-time cache with the profiles of a failover. The cache belongs to one JDK build, so every installation would need a training run.

## What remains

- A crash is noticed 60 to 70 ms after the kill, because Linux frees the 4 GiB heap before it closes the sockets.
- When the server returns and joins, the first learner deoptimizes the same paths again, and the survivors send every record twice and supply pages. They fall behind for about a second.
