# The black-box check

## Problem

The simulator and the model come from the authors of the protocol, and replace the sockets, disks and processes. Nothing had tested the promises as a user reads them, on real processes, and nothing had tested `fsync`. This check was written from the requirements, the user documents and the client's public API alone.

## Design

**Deciding linearizability.** A general checker searches over interleavings, which grows exponentially with concurrent and unknown outcomes, and a run has tens of thousands of unknown ones. It was not tried. With a unique value in each entry, the entry numbers are the order, and an unknown append is decided as soon as anybody reads it. What remains is that two counters, the first and the last entry number, never fall in real time: a sort and one pass.

**Trims hide evidence.** An unknown append can be trimmed before anybody sees it, and a lost prefix looks like a trim. So each first entry number must be explained by a trim or a delete that had started, and the numbers that nobody saw must not outnumber the unknown entries. At first, an unknown delete explained any later first entry number; [that is now bounded](#four-gaps-closed). Half of the logs are never trimmed.

**Hitting writes in flight.** The history is in memory, so the users pause between actions, and a fault could find a shard idle. They stop pausing 150 ms before each fault. A run in which a fault finds no write is inconclusive, not passed.

**Wiping is only legal from the right state.** If a busy machine has just shrunk a configuration to the victims, wiping them is outside P1. The injector reads the configurations after the kill, keeps the disks in that case, and says so.

**Faults from outside** have no exact time. Instead of a file of fault times, the report lists the periods in which writes stalled. Each injected fault had to appear there.

## Findings

| Finding | Verdict |
|---|---|
| The first run with HTTP users failed with 18 violations: an acknowledged entry seemed to be at two numbers. All were producer retries without `If-Match`, whose 204 carries the log's current end in `Stream-Next-Offset`. The documents said "the position after the entries written". | No entry was lost or doubled. The documents now state the answer. The checker records it as a duplicate, whose entry must be in the final read, once, at or below that offset. Conditional duplicates are still checked for their exact number. The author of the HTTP API reviewed the change: the protocol stores only a producer's last sequence number, so no stricter check is possible. |
| A server's HTTP port is its port plus 1. A controller on that port keeps the server from starting. | An error in the test's setup. |
| A first plan of power losses and partitions ran against no load, because the client machine lacked the build. | Discarded. |

## Can it fail?

Each promise has a violating history in `HistoryCheckerTest`. For the power loss itself, the servers ran once with `fsync` and `fdatasync` replaced by functions that do nothing (`LD_PRELOAD`), and then all lost power. The expected result was lost entries. Instead each server found a checkpoint with a wrong checksum and started as a new disk, all 200 shards were blocked, and the check failed with 176 unreadable logs. So the power loss does drop unsynced writes, and the servers gave no wrong answer even then. It does not show that a single missing sync would be caught.

## Runs

Local runs used 5 servers and 3 controllers on 14 cores that other work kept busy. The separate machines were 5 servers with 2 cores, three of which also ran a controller, and a client with 6.

| Commit | Where | Faults | Operations | Writes hit per fault | Result |
|---|---|---|---|---|---|
| Before the first commit, on `bfbbec0` | Local | 17, each once | 659,443 | 36 to 127 in flight | Passed |
| One that a rebase replaced | Local | Drains and overlapping faults, 16 in all | 1,192,825 | 45 to 108 in flight | Passed |
| `683be03` | Separate machines | 4 power losses, 5 partitions | 514,542 | 78 to 484 stalled | Passed |
| `683be03` | Separate machines, disks capped at 400 IOPS | 4 power losses of the whole cluster: one during recovery, one just after two single ones | 111,341 | 167 to 805 stalled | Passed |
| First with HTTP users | Local | 20, each once | 780,881 | 31 to 119 in flight | Failed, see above |
| `1423e51`, before a rebase | Local | 20, each once | 728,240 | 23 to 124 in flight | Passed |
| `1423e51` | Separate machines, with HTTP users | 4 power losses, 5 partitions | 437,120 | 68 to 985 stalled | Passed |
| `1423e51` | Local, with `read-lease` 100 ms | Pauses, drains and overlapping faults, 12 in all | 638,724 | 43 to 117 in flight | Passed |
| `edc031a` | Local, 3 servers | Lost and old disks, overlapping faults and drains, 21 in all | 570,713 | 35 to 69 in flight | Passed |
| `326932c` | Local | 20, each once | 1,574,425 | 32 to 131 in flight | Passed |
| `326932c` | Separate machines | 4 power losses, 5 partitions | 468,157 | 75 to 668 stalled | Passed |

Not every stall had a fault. In the last run, 72 writes stalled within 263 ms about 7 s after a server had restarted, and smaller groups stalled for up to 304 ms after other recoveries. The handoffs back to the preferred primaries are a guess at the cause; it was not measured. The first second of that run also stalled, on JVMs that had just started.

## The final check

The documents were listed again against the checker, after the work on speed.

| Promise without a check | Added |
|---|---|
| HTTP/2 behaves like HTTP/1.1 | Half of the HTTP requests use it. The JDK's client has no prior knowledge mode, so this one uses Netty. |
| A write rejected for overload has no effect | `--floods`. It is off by default, because it writes about 10 MB/s to three disks. |
| Long reads and far subscriptions, which now use read-ahead | Ranges of up to 30,000 entries; before, 16 for reads and 200 for subscriptions |
| Reads stay linearizable with the read cache | Idle logs change between repeated reads. Cache hits are not counted. |
| Properties change atomically with entries | `PROPERTIES` |
| Conditional trims and deletes; chained `appendIf` calls | `CONDITION` and `PIPELINE_PREFIX`. A chain is sent from one callback on the client's loop, since only then is each predecessor known to be incomplete. |

Three errors were in the test.

- **HTTP/2 was not tested at first, and the run passed.** The new client could not connect, which is a legal rejection. Only the counts showed it: half of the HTTP requests failed without any fault. A run in which a version gets no response is now inconclusive.
- **`READ_RANGE` failed on flooded logs**, once on separate machines and 12 times locally. The first answer was examined: 2,691 consecutive entries of 3,000, with 134,165,497 bytes. That is the documented end at `maxResultBytes`. The workload now raises that limit, and the check still requires every entry. A second reader confirmed that the change only makes the check stricter.
- **The power loss had stopped testing the write-ahead log.** It keeps `O_DIRECT` writes. With `O_DSYNC` removed from `open`, a power loss of all servers passed. The first attempt to remove `O_DIRECT` failed silently, since the JDK sets it through `fcntl`; `/proc/PID/fdinfo` showed that. With both flags really removed, one power loss gave 59 violations, 7 of them of `DURABILITY`. With only `O_DIRECT` removed, 8 power losses gave none.

| Commit | Where | Faults | Operations | Result |
|---|---|---|---|---|
| `074430f` | Separate machines | Power losses, partitions, a pause, slow disks | 808,975 | Passed |
| First with the new checks | Separate machines, floods | None | 992,135 | Passed, without HTTP/2 |
| The same | Local | 20, each once | 968,921 | Passed, without HTTP/2 |
| The same | Separate machines, floods | Power losses, one-way partitions, an empty disk, packet loss | Not recorded | Failed: `maxResultBytes` |
| First with working HTTP/2 | Local, floods | 20, each once | Not recorded | Failed: `maxResultBytes` |
| `46ceaa2` | Separate machines, floods | A replaced server, and 28 power losses, restarts and pauses | 845,323 | Passed |
| `46ceaa2` | Separate machines, floods | 5 power losses of all servers | 173,804 | Passed |
| `ad1b653` | Local, without and with floods | 20, each once | 954,513 and 1,166,767 | Passed |
| `ad1b653` | Separate machines, floods | 44 | 2,192,587 | Passed |

Floods stall their own writes for about 6 s, so the periods of stalls no longer identify single faults. The longest period of the last run, 13.4 s, followed a power loss after which one server stayed down for 12 s. The other servers alone should have recovered any shard of three members in about 2 s. A disk had been emptied 22 s before, so shards with only two members are the guess. `FailoverScenarioTest.shardOfTwoMembersWaitsForBothAfterAPowerLoss` reproduces that in the simulator: such a shard waits for the absent member, however long, and serves within 3 s of its return. That is by design, since one unclean restart cannot prove that its disk is complete, and it fits 12 s of absence plus a restart. The configurations of that run were not kept, so it remains the likely cause and not a proven one.

### The failing seed

Simulator seeds 900,000 to 902,999 and 910,000 to 921,999 passed shortly before `ad1b653`. At that commit, 1 of 22,000 failed: seed 1004478, in which both members of a shard lose their disks.

1. A salvage seals the shard from a learner in the middle of a transfer. Readers see a log that starts at entry 669. The trims before the loss reached only 527, and two later deletes were lost with the disks.
2. A former member returns with more, and a second salvage shows entries 527 to 821.
3. The simulator requires that the first entry number of a sealed log never falls, and fails.

No call asked for 669. A trace of the log's changes confirmed the cause: the source had compacted entries 432 to 668 away under a delete at sequence 4485, and the transfer ended before that delete.

The choices were to keep the higher first number in the merge, or to let the invariant accept the return of the entries. The objection to the first, that it hides acknowledged entries which survived, was wrong: a transfer omits only what a *committed* trim or delete has removed. So the invariant stands, and `SealExtender` changed. It now reads the whole sealed shard, computes each log's state, and adds a reset wherever the sealed first or last number is higher than its own. That also covers the opposite case, in which the longer replica lacks a log's changes.

The reset takes the sequence after the log's last change. A sequence above all records was rejected, because it would make a third salvage skip every later change of that log. The seed passes, as do seeds 1,004,000 to 1,006,999, and `RecoveryScenarioTest` has the case as a script.

A model that wrote none of it reviewed the fix. It first judged it right, and then found, while reading other storage code, that **it could lose an entry**. The reset shares its sequence with the next record, which may belong to another log, and `MergingCursor` recognized a duplicate by its sequence alone. If that record was the first change of the next log in key order, copies and compactions skipped it. The cursor now compares the names too, and `secondSalvageKeepsTheFirstEntryOfTheNextLog` fails without that. The 3,000 seeds had not reached it.

No invariant changed. The scenarios only gained a shorter `reclaim-interval`; with it, the new one still fails with the old `SealExtender`, and `sealedShardDoesNotRepairChangesBeyondItsTail` without its own fix. Three remarks:

- No script reaches the case in which the sealed *last* number is the higher one.
- If only the first number is raised and the last numbers are equal, the sealed properties replace later ones of the longer replica. No reader has seen those.
- Later commits draw other random numbers, so the seed no longer replays these events. The scenario is the regression test.

## The check after the work on failover and large entries

The documents and the changelog were listed against the checker again. It had no entry above 100 kB, so the reuse of large buffers was barely reached, and its floods had too few writes to leave a long backlog at a failover. A patch to the workload added entries of up to exactly 1 MiB, and floods of about 10,000 small appends a second to 16 logs. It stayed a patch because `gemlog verify` is part of the frozen commit. It ran beside the unchanged command, on the same cluster.

**One error was in the test.** A rehearsal of the patch on `6e8bcd7` reported 4 violations, of `READ_RANGE`, `ATOMIC_BATCH` and `LINEARIZABILITY`. They came from three HTTP reads with `last=N`, whose last entries had 1,048,434, 1,048,576 and 1,048,576 bytes. A response ends at 1 MiB, as documented, but the checker took every `Stream-Next-Offset` for the end of the log. With 8 entries of 100 kB, the unchanged workload cannot get there. The patch now fetches the rest, derives the end that the first response saw from its first entry number, and applies the same checks to it. An early end below 1 MiB is a violation. A shortened response that starts at entry 1 does not tell that end, and is not checked.

| Commit | Where | Faults | Operations | Result |
|---|---|---|---|---|
| `6e8bcd7` | Separate machines, floods | 6 | 555,660 | Passed |
| `6e8bcd7` | The same run, first patch | 6 | Not recorded | Failed: the end of an HTTP response |
| `6e8bcd7` | Separate machines, corrected patch | None | 454,700 | Passed |
| `ad65a1c` | One machine, without and with floods | 20, each once | 1,228,666 and 1,269,924 | Passed |
| `ad65a1c` | Separate machines, floods, without and with the patch | 39 | 2,449,163 and 2,528,672 | Passed |
| `39a1f64` to `ad65a1c` | One machine, floods, clients of both builds | 7 upgrades, 2 kills | 2,144,317 | Passed |
| `ad65a1c` without `O_DIRECT` and `O_DSYNC` | Separate machines | 1 power loss | Not recorded | Failed as expected, with 194 violations |

Faults did meet the small floods: four periods of stalls held 9,123 to 38,875 writes. From outside, nothing shows whether a write was held by a new primary or committed in a slice, so those paths were not counted. The longest period of overlapping stalls was 12.7 s, around a power loss of the whole cluster. Floods alone cause periods of 5 to 8 s.

## A write out of order, through a clock jump

Seed 1011305 failed `PIPELINE_ORDER` at `ad65a1c`, 1 of 22,000. The logic was that of the released code.

1. A write timed out as unknown, while the network held it on its way to server 3.
2. Server 1, whose clock had jumped back by 200 s, became the primary. It applied the client's next write, dated by that clock.
3. Server 3 became the primary again, and expired the session, which looked old. The first write then arrived, with a recent date and no session to supersede it.

So a clock did decide an answer. The client now never dates a write earlier than one with an unknown outcome. Alone, that would have refused all its writes to the shard while the primary's clock lagged, so the primary now accepts dates far in the future for up to 1,024 sessions. Letting the rule lapse after some minutes was rejected as another clock assumption. The seed replays the same events and passes.

A model that wrote none of it found two errors in the first version (53651b2), and wrote `UnknownWriteScenarioTest` for them. That version kept only the latest unknown write, so a later one could hide an earlier. And a retry whose date was already fixed too low waited for the unknown write, which stalled the queue for 28 s. Each queued write now has its own bound, and such a retry is reported as unknown at once.

A second review found no wrong answer, and one needless unknown outcome. A write that completed still passed its bound on, so under clock skew its successor was reported as unknown at the next failover instead of being retried. A write with a result has superseded the unknown ones, so it now clears its bound. The review's test fails without that.

In the same hour, `SecurityAcceptanceTest` failed once on two cores that a whole CI run was using too: a server was silent for 416 ms and was removed. The test was not changed.

The patch for large entries had a second reader, who found that following the continuation checks the same end of the log.

## Four gaps closed

**The report claimed too much.** It printed "22 promises" for every run, also with `--duration`, which cannot check three of them in full. A fixed list for that option would still have been wrong: `--faults KILL_PRIMARY` never makes a log unreachable either. `Coverage` therefore derives the list from the history.

**Large entries.** The patch made 1 entry in 500 of every log large. By arithmetic that is 1.7 GB for a million entries, on each of three disks, and half of the logs never shrink. So the long-lived logs keep their sizes, and large entries go to a series of logs of about 18 MB, of which six exist at a time. One log with trims was rejected, because an HTTP response does not tell the first retained entry. The patch also replaced the flood of 100 kB entries; its two floods now run beside that one, and their logs are deleted too.

The patch did not check a shortened HTTP response that starts at entry 1, since the log may be shorter than `last=N`. Taking the end from the last continuation would check another, later read. The user of such a log now never asks for more entries than it has seen, so the case is decided like any other.

**Unknown deletes.** One unknown delete used to excuse every later loss of a prefix, and a run has hundreds. Each now gets a range of last entry numbers from its condition, the entries known before its call, and the writes of its client before and after it. A removal that no trim or acknowledged delete explains needs a delete of its own, which is a bipartite matching. A greedy choice is unsound, since deletes of different clients can apply in reverse order. Conflicts and rejections do not bound the range, because call order is documented only for writes that take effect. Two rules are independent of the outcome: a delete at entry N precedes entry N + 1, so no read may show both, and a log that was read as absent does not return without an append. `RemovalCheckTest` has a history for each rule.

**Clock jumps.** `libfaketime` would shift the whole process, but adds a native dependency to the command. The failure benchmarks already wrap a server's disk and network under a hidden subcommand, so `verify-server` does the same for the event loop's wall clock. Controllers and the HTTP gateway keep the machine's clock. A client learns a server's clock only when it connects or is refused, so the offset must survive a restart to reach the clients. The offsets grow, since a shard's horizon never falls, and a second jump of the same size would expire nothing. After the run that silently lacked HTTP/2, the report also shows the effect: the offsets of entry timestamps, and the numbers of large entries and continued reads.

These faults do not force the interleaving of seed 1011305, which needs one write to be held in the network through two failovers. The simulator remains the test for that.

**One error was in the test.** The first full run with floods reported 2 violations of `DURABILITY`. The check of a producer's duplicate required its entry in the final read, which was right while no log with HTTP users was ever deleted. Both entries were in the full read before an acknowledged delete, at the numbers that the answers allowed. The final read must now have the entry unless it is below the first entry number, as for any acknowledged append, and `REMOVAL` must explain that number. Somebody must still have read the entry, so a large log is deleted only after a successful full read.

| Commit | Faults | Operations | Result |
|---|---|---|---|
| Before the first commit | The three with clock jumps, twice each | 379,455 | Passed |
| The same, floods | 23, each once | Not recorded | Failed: the duplicates above |
| `63b7942`, without and with floods | 23, each once | 1,059,199 and 2,030,403 | Passed |

All ran on 9 busy cores with the data in memory. The additional fault and the large entries raise the test's run on 2 busy cores from 68 to 80 s to 83 to 89 s, in three runs each.

## The final check

A model that wrote none of the code listed the promises of the requirements, the README and `docs/guarantees.md` against the checker and the tests, and ran each check once.

| Commit | Where | Faults | Operations | Result |
|---|---|---|---|---|
| `205631d`, earlier | Separate machines, floods | 19 | 1,780,418 | Passed |
| `bbb18f8` to `8226330`, run by another model | One machine, clients of both builds | Rolling upgrade of 7 nodes | 1,587,091 | Passed, 19 of 22 promises |
| `1852fab` | One machine, without and with floods | 23, each once | 1,278,916 and 2,022,746 | Passed, 22 of 22 |
| `1852fab` | Separate machines, floods | 31, listed in [the last runs of release 0.1.0](#the-last-runs-of-release-010) | 2,653,146 | Passed, 19 of 22 |

The first plan for separate machines had 20 faults. It never cut the power of the whole cluster or during a partition, emptied no controller's disk, and shifted only one controller's clock. It also emptied a server's disk 9 s after a partition, when that server might still have been a sole member, and a loss would then have been permitted. The run added those faults, and waited for full strength before emptying the disk.

The faults had their effect. Entry timestamps were up to 600 s behind and 599 s ahead, the write-ahead logs were open with `O_DSYNC` and without `O_DIRECT`, and the server at 10 IOPS was suspected within a second. 1,568 entries above 100 kB were acknowledged. No node logged an error. The longest period of overlapping stalls was 14.8 s, at the power loss of the whole cluster. One of 7.2 s came before the first fault, and the servers used 86 to 95% of their cores when sampled, so this run says nothing about failover times.

P1 to P5 and the README's guarantees each have a check. S1 to S3 have scenario tests, but only the failure benchmarks cover their sizes and times. No test asserts these:

| Statement | What exists |
|---|---|
| `min-replicas` rejects appends | The simulation draws the setting, but no invariant requires a rejection. Tried once on real processes: with a value of 2 and two of three servers killed, an append was rejected and left no entry. |
| Every acknowledgment reports the copy count | Scenarios assert 3 and 2, but nothing asserts 1 or compares the count with the configuration under random faults. Tried once: 3, 2 and 1 as servers were killed, and 3 after their return. |
| A shard holds up to 1,024 clients that are dated far ahead | No test reaches the limit. |
| Gemlog runs on macOS | Every run here was on Linux. |

`MinReplicasScenarioTest`, `CopyCountScenarioTest` and `UnknownWriteScenarioTest` now assert the first three.

## The last runs of release 0.1.0

The first three runs are of commit `1852fab`, on AMD EPYC virtual machines. All four passed. Acknowledged writes are appends, trims and deletes.

| Run | Hardware | Promises | Operations | Acknowledged writes | Rejected for overload | Delivered entries |
|---|---|--:|--:|--:|--:|--:|
| `gemlog verify`: 23 faults, each with 29 to 102 writes in flight | 8 cores | 22 | 1,278,916 | 560,535 | 0 | 2,740,362 |
| `gemlog verify --floods`: the same faults, with 40 to 117 | 8 cores | 22 | 2,022,746 | 1,153,825 | 29,271 | 3,015,376 |
| `gemlog verify --floods --logs 48 --duration 510 --bootstrap ...`, with the faults below | Separate machines: 5 servers with 2 cores, 3 controllers with 1, and a client with 8 | 19 | 2,653,146 | 1,441,024 | 28,681 | 4,480,095 |
| Rolling upgrade from `bbb18f8` to `8226330`, under `gemlog verify --duration` of both builds at once | One machine: 4 servers and 3 controllers | 19 | 1,587,091 | | | |

The second run set `memtable-size` and `tail-cache-size` to 256 KiB and `compaction-fan-in` to 4, so that flushes, merges and reads from disk never stop. In the third, three servers had similarly small sizes, `reclaim-interval` was 5 s, and `repair-delay` 15 s. Afterwards, `gemlog admin wait` found every shard at full strength.

| Fault in the third run | Count |
|---|--:|
| Power loss of all servers, also with slow disks, a partition, shifted clocks or a recently emptied disk | 6 |
| Power loss of all controllers, once with the servers | 2 |
| Power loss of one server or controller; one of each returned with an empty disk | 5 |
| Partition of 4 to 22 s; 3 were one-way | 7 |
| A node's clock shifted for 70 s: two servers by +10 and -10 minutes, the controllers by -40, -10 and +20 | 5 |
| Pause of a server for 4 s, or SIGTERM | 3 |
| Slow disks: one at 10 IOPS, or all at 400 | 2 |
| 3% loss for 15 s, with duplication and reordering, on all servers | 1 |

These power losses drop unsynced writes in the page cache, but keep `O_DIRECT` writes, which the write-ahead log uses. The servers therefore ran with `O_DIRECT` removed through `LD_PRELOAD`, which tests `O_DSYNC`. With `O_DSYNC` removed too, one power loss caused 194 violations at commit `ad65a1c`. No run covers a drive's volatile cache or a torn block.

## Slow servers on separate machines

A model that wrote none of the code checked `8bb1a03` once, with default settings and without `O_DIRECT`. Six servers with 4 cores and three controllers with 2 held 240 shards. `gemlog verify --duration 285` ran beside the driver of the [staggered cuts](staggered-power-cuts.md). The network is tunneled, and processor speeds vary between machines.

| Fault | Count |
|---|--:|
| One slow server for 8 to 15 s: 40 and 150 IOPS, 15% and 30% packet loss, 50 and 200 ms of delay, 10 Mbit/s, and twice stopped for 120 of every 200 ms | 9 |
| Power loss of all nodes while a slow server was removed; once, another returned with an empty disk | 2 |
| Power loss of one server: with an empty disk, and during the 30% loss of another | 2 |
| Pause of 3 s: one server, and all controllers | 2 |
| Partition of 5 to 6 s: two servers with a controller, and one server in one direction | 2 |

`gemlog verify` passed with 1,383,756 operations and 20 of 23 promises. The driver found no violation in 1,362,833 acknowledgments. Two of them had two copies, just after a restart of all nodes, and the rest three or four. The cluster ended at full strength.

Each slow server was removed, and named in the status. Two results fall short of the goals for [slow servers](failure-detection.md), and neither cause was established:

- **Servers without an injected fault were removed too.** One was reported slow for about 15 s around the 15% loss of another. In that time, 50 of the driver's appends ended as unknown at a timeout of 500 ms. The cluster of the staggered cuts had at least three such removals. The busiest servers used about 75% of their cores when sampled, so they may have been slow.
- **The start of the 50 ms delay stalled writes for a period of 1.2 s.** At 10 Mbit/s, stalls of up to 323 ms recurred until the cap ended.

Latency percentiles were not recorded.
