# Partitions: one server on many cores

**Problem.** A server had one event loop, and used 1.4 to 1.6 cores however many it had. [Moving the sockets to another thread](event-loop-structure.md) gains at most 1.4 times, so the requests themselves had to be divided.

## Options

| Design | New logic | Outcome |
|---|---|---|
| One replication loop, with socket threads | Queues | Built earlier: no gain on two cores |
| One identity, with a control loop and shard loops | A function from shards to loops that survives splits and unequal servers; peers keyed by loop; a disk position for each loop; local transfers; routing of every request between loops | **Not built.** Its data path would be the one below plus a hop, and it changes the arguments for the view rule and for trust in a disk. |
| **Each loop is a server of its own to the protocol** | A shared port, and counting siblings once | Kept |

In the kept design, storage, streams, reads, recovery and splits did not change. A change of the count is an ordinary move. Two simpler variants fail: a port for each partition is not one address, and a cluster-wide count cannot serve unequal machines.

A partition's id encodes its server, so every rule can find siblings without a view. The prefix that selects a partition precedes TLS, because moving a channel is easier before it has any state.

## Measurements

Peak appends/s of `gemline` with 100,000 logs, in a closed loop of 3,000 operations for each loop. One run each, of 15 s after 36 s, on 32 EPYC vCPUs, with a heap limit of 1 GiB for each core and at least 4. Every answer was checked.

| Servers | Cores | Partitions | Appends/s | Ratio | Loops busy | Cores used by each server |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 2 | 1 | 44,400 | 1 | 99% | 1.4 |
| 1 | 2 | 2 | 35,600 | 0.8 | 55% | 1.8 |
| 1 | 8 | 4 | 139,400 | 3.1 | 93% | 5.1 |
| 1 | 8 | 6, with 2,000 operations each | 157,300 | 3.5 | 76% | 6.4 |
| 3 | 2 | 1 | 76,000 | 1 | 98% | 1.3 |
| 3 | 2 | 2, in lanes | 83,200 | 1.1 | 67% | 1.9 |
| 3 | 4 | 2 | 154,300 | 2.0 | 97% | 2.8 |
| 3 | 4 | 2, in lanes† | 150,300 | 2.0 | 92% | 2.6 |
| 3 | 4 | 3, in lanes† | 146,600 | 1.9 | 80% | 3.3 |

† The waits for the host amounted to a quarter of the CPU time. They were 5% to 6% with one server, and 2% in the other runs.

A saturated partition needs 1.3 to 1.4 cores, so the default is one for every 1.5. That default on eight cores, five partitions in 4 GiB, was **not** run at its peak. Three servers of eight cores were not run either: the generator needs 50 to 58 µs for each append, which would be 13 further cores.

`tabs` on one server, on a busy Xeon machine: 4,000 tabs with 4,000 edits/s took 1.4 of 2 cores, with HTTP loops 48% busy. Three times both took 4.5 of 8 cores, with eight HTTP loops 38% busy and five partitions 17%. The generator stalled for a second in that run, so it shows no latency, and neither run is a peak.

## What failed

- **Two partitions on two cores.** The guess was 1.4 times, from the idle part of the second core. But each loop pays for all 64 client sockets and its own syncs, with half the batch. At 60,000 appends/s on three servers, they took 5.6 cores instead of 4.3, and the save p50 rose from 5.6 to 12.5 ms. The peak of `append-only` was 235,000/s against 230,000. Two cores need cheaper requests, not more loops.
- **Lanes,** in which all replicas of a shard have the same partition index, cut a loop's peers from 4 to 2. They gained nothing visible, and primaries could be balanced only within a lane. They were only an experiment in the first placement.
- **Growing existing servers automatically,** with a heap limit that followed the cores, was the first default. The earlier manual advised a server for every two cores of a machine. Each of those would have sized itself for the whole machine, for good. Growth also cuts the memory of partition 0 before its replicas have left.

## Siblings count once

That is the design's whole cost, and each place that counts servers can get it wrong. Several were missed at first. None affected an answer, and these two showed in runs:

- A client could follow the views of two partitions of one server. In two of four pauses, saves took 690 and 705 ms although a logged one was decided after 56, against 86 and 96 in the others and 129 in one with a single partition. After the fix, two runs had 104 and 84 ms. The simulated comparison had one client, which chose well.
- While a replica moved within a server, the member and the target excluded each other as witnesses. With that on two of three servers, a fenced shard never reopened. A random seed found it.

Rather than rewrite each majority among peers, `Peers` keeps one representative of each server for them. A silent partition suspends its siblings too: probing each would save them only when one loop stalls alone. That has a price on too few cores. With three partitions on two cores of a busy machine, three of those six runs also had needless suspensions.

The longest save in the simulator, in ms, with one and with three partitions:

| Fault | Four servers | Three servers |
|---|---|---|
| Pause | 22, 25 | 334, 347 |
| Crash | 5, 6 | 6, 5 |
