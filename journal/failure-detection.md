# Failure detection

## Problem

A write needs every member, so each save on a failed server's shards waits until that server is removed. A short timeout shortens the wait, but a false removal leaves shards on two copies. The design had been simulated and never timed. `gemlog bench failure` was written first; unless stated, figures are from 8-vCPU VMs that held a whole cluster. The VMs differ in speed by 2x or more, so only large differences mean anything.

## Design

| Evidence | Why this way |
|---|---|
| A closed connection and a refused redial | Proof of a crash, with no timeout |
| UDP heartbeats that echo the peer's counter, handled on the event loop | They do not queue behind data, and a one-way cut or a stuck loop is silence on both sides |
| A server compares its own disk with its peers' and quarantines itself | A peer that times acknowledgments cannot tell a slow disk from a lost packet or its own overload. When all disks stall, nobody is worse. |
| A suspect is dropped only in favor of a healthy member, and only if most peers are healthy | The isolated side waits 1.5 s, and so loses the compare-and-set |

## The timeout

Longest save in two runs of `pause`, against shard memberships lost falsely in one run each of `short-pauses` (60 s) and `overload` (30 s, 64 clients). The adaptation described below was on.

| `failure-timeout` | Longest save | False removals: 150 ms pauses | False removals: overload |
|---|---|---|---|
| 150 ms | 328, 536 ms | 360 | 80 |
| 250 ms | 321, 401 ms | 0 | 0 |
| 400 ms | 550, 681 ms | 0 | 0 |

The default stays at 400 ms. 250 ms would save 150 ms or more, but it tolerates a first pause of only 190 ms, and collector pauses under overload reached 284 ms in other runs. It suits quiet machines with spare capacity.

## Overload looked like silence

The first `overload` runs lost 80 and 245 memberships. The guess was that one iteration of the loop reads too much: 256 KiB from each connection. That was half of it. With only 4 clients, an iteration read 4 buffers of requests and one buffer from each peer link, which carries the writes of all clients. Replication starved, uncommitted writes filled their 64 MiB, and collector pauses grew to 260 ms.

| Step | Runs with a false removal | Notes |
|---|---|---|
| Before | 3 of 3 | 48,000 appends/s with 64 clients on one-core servers |
| `InputScheduler`: the busiest clients take turns, peer links are read every iteration | 2 of 5 | 375,000 appends/s in that setup, on a VM about twice as fast |
| And a timeout of one interval plus 3 times the longest recent heartbeat delay | 1 of 10 | Pauses of 1 s passed without a removal once shorter ones had been seen |

The remaining case is `fleet` on servers pinned to one core, where the first pause was already over 360 ms. Only a delay that the peer survived extends the timeout, so a flapping server is still removed. The cost is that a server that dies while overloaded takes up to 1.5 s to remove.

Not built: a heartbeat thread (it stops in collector pauses too, and would hide a stuck loop), and pausing clients on pending bytes (during a failover that would block the unaffected shards). `max-pending-bytes=16MiB` cut the peak resident size to 1.5 GiB in one run, and the pauses stayed near 190 ms.

## A crash was mostly spent freeing memory

Linux closes a killed process's sockets after it has freed the address space. A test process of 1.5 GiB took 305 and 331 ms with small pages, and 12 and 14 ms with huge pages. With `-XX:+UseTransparentHugePages`, alternating runs of `crash` at 80,000 appends/s:

| Huge pages | Runs | Median longest save | Worst | Idle resident size |
|---|---|---|---|---|
| Off | 8 | 225 ms | 366 ms | 137 MB |
| On | 11 | 180 ms | 228 ms | 151 MB |

The rest is code that runs for the first time. A class-loading log of one 195 ms failover showed 35 ms until the sockets closed, 35 ms to build the proposals, 45 ms in the controllers, and about 60 ms for clients and new primaries. `RemovalSelector` lost its streams for that reason; the gain by itself was not measured.

## Bugs that only repeated runs showed

- **One pause in ten took 10.5 s to return to three copies.** The time matched the fetch timeout of 10 s. By reading: the resumed server accepts stale connections, and each reset its dial timer, which cancelled a dial on which the peer was already answering. The dial now survives, and the timeout starts at 1 s and adapts. The delay has not recurred.
- **On separate machines, the second of two pauses cost 2.4 s.** Clients had answered the first pause by relaying through another server, and never went back, so they hung when that relay paused. A client now drops an unused relay when the view gives the server a shard. Every scenario of the benchmark has one fault, so none could show this.

## Copies against live saves

A rejoin over a 2.5 ms round trip ran at about 41 MiB/s with 4 pages in flight, and at 67 MiB/s with 8 (the first run also postponed joins, see below). On a shared disk, though, a repair then filled the disk's queue, since it yielded only when flushing had fallen behind. The rate now falls in proportion to the sync latency above 3 ms. Alternating 2 GiB runs on four VMs:

| | Fixed rate | Rate follows the sync latency |
|---|---|---|
| `server-loss`, longest save | 1,397, 4,135 ms | 224 to 303 ms |
| `server-loss`, three copies after | 12 s | 11 to 18 s |
| `rejoin`, longest save | 93, 143 ms | 109 to 181 ms |
| `rejoin`, rate | 99, 114 MiB/s | 85 to 112 MiB/s |

It removes the worst case, and does nothing for a rejoin.

## Tried and rejected

- **Pinning each server to one core**, as `fleet` does. The baseline p99 was 25 to 58 ms, against 6 to 36 ms unpinned, probably because the compiler threads of a 30 s old JVM share that core. The scenarios do not pin.
- **64 clients in `mass-reconfiguration`.** The longest save was 7.1 s with the generator on two cores, holding 64 views of 15,000 shards, and 0.76 s with 4 clients and no pinning.
- **Joining only after all shards are copied**, so that no save waits for the busy disk. In alternating 2 GiB rejoins the longest save fell from 105 and 124 ms to 75 and 99 ms, but the p99 hardly moved (53 and 57 ms to 43 and 56 ms), and 20% more appends had two copies.

## Drains

`drain` delayed saves by about 300 ms, against a target of 100 ms. Spreading handoffs over 1.5 s was not enough, and a warm-up of 90 s changed nothing (275, 346 ms). The burst of copies at the start is the likely cause, in code that has never run before:

| Setting | Longest save |
|---|---|
| Defaults | 263 to 393 ms |
| `transfer-rate=8MiB` | 214, 245 ms |
| `transfer-rate=4MiB`, `transfer-page-size=8KiB` | 165 to 198 ms |
| `max-learners=2` | 86, 171, 209 ms |

[planned-changes.md](planned-changes.md) continues from here, and [overload.md](overload.md) from the section on overload. Joining only after all shards are copied was adopted later: see [catch-up.md](catch-up.md).
