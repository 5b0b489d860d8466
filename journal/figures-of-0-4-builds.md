# Figures of the builds before 0.4.0

The performance page had tables from seven builds on the way to 0.4.0, and some of older releases. It now has [those of one commit](../docs/performance.md), and these are the tables that it replaced. None describes the final code. "0.4.0" and "this release" mean the build that each section names.

## Method

Every run is an open loop through the public client, with three copies, `fsync`, and default settings and JVM options, without `gemlog cluster train`. An operation is timed from when it was due, retries included. Answers are [checked](../docs/benchmarks.md#checks) as they arrive, and the Java runs read back 0.2% of Gemlog's logs. No completed run had a wrong answer. [Benchmarks](../docs/benchmarks.md) defines the workloads and figures.

The machines were otherwise idle VMs with 32 AMD EPYC vCPUs, 128 GiB and one virtual disk, which all servers shared. A sync took 0.12 to 0.29 ms, and a loopback round trip at most 0.14 ms. Servers were pinned, and the generator and controllers had the other cores.

0.4.0 is `c7d2ed5d` unless a table names another commit, and alternated with 0.3.0, `92e86470`. Each has its own client and generator. That of 0.3.0 also delays saves while 200,000 reads are outstanding, which adds to its figures under overload. Times are in milliseconds, and a cell lists every run in order.

## A server pauses at peak load

```sh
./gemlog bench failure pause gemline --warmup 25 --duration 5 --set cluster.coresPerServer=2 \
  --set logs.count=300000 --set generator.readBackShare=0.002 --set generator.eventLoops=10
```

One of six servers of two cores stops for 5 s under 150,000 appends/s. There are 300,000 logs instead of the workload's 2 million. No save had an unknown outcome or fewer than three copies.

### With all reads and deliveries

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| Longest save in the pause; the target is 50 | 998, 417, 185 | **185, 108, 101** |
| Longest save while the server returns; 30 | 1,721, 2,942, 643 | **173, 410, 351** |
| Failed saves; 0 | 1,372, 6,626, 0 | **0, 0, 0** |
| Other failed operations; 0 | 129,978, 277,524, 0 | **28,594, 0, 0** |
| Longest delivery | 4,948, 3,260, 1,245 | 844, 713, 510 |
| Longest read | 3,768, 6,619, 2,327 | 2,851, 1,139, 2,687 |
| Save p99 during the pause | 518, 233, 90 | 68, 61, 38 |
| Save p99 before it | 55, 34, 34 | 22, 27, 126 |
| Times that a shard lost a healthy member | 1, 0, 0 | 120, 120, 120 |

Here 0.4.0 is `f8364a9e`. Both releases were slower in [an earlier series](failover-at-the-full-peak.md#the-cost-of-the-later-fixes). **Five servers carry this load with almost no reserve,** so reads wait for seconds. Healthy servers are still [suspended](../docs/failure-detection.md#silence), which costs no copy. One suspension affects 120 shards, and the count includes the warm-up and can include [drills](../docs/failure-detection.md#drills).

### With one subscriber per log, and no reads

Add `--set reads.subscribersPerLog=1 --set reads.tailPerAppend=0 --set reads.historyPerAppend=0`. No operation failed.

| Figure | Pause, 0.3.0 | Pause, 0.4.0 | Crash, 0.3.0 | Crash, 0.4.0 |
|---|---|---|---|---|
| Longest save in the fault; the target is 30 | 113, 139, 100 | **75, 94, 113** | 121, 109, 107 | **133, 90, 100** |
| Longest save while the server returns | 112, 102, 397 | 49, 39, 530 | 155, 152, 584 | 200, 203, 166 |
| Longest delivery | 112, 134, 401 | 89, 136, 532 | 182, 155, 586 | 227, 214, 129 |
| Save p99 during the fault | 36, 41, 20 | 12, 16, 19 | 43, 28, 36 | 17, 19, 19 |
| Save p99 before it | 20, 19, 12 | 8.3, 8.6, 13 | 11, 8.3, 11 | 6.5, 6.6, 6.5 |
| Longest save before it | 70, 88, 31 | 40, 24, 27 | 47, 24, 43 | 24, 21, 23 |
| Times that a shard lost a healthy member | 313, 360, 312 | 0, 0, 0 | 364, 316, 604 | 4, 5, 75 |

The longest save's ranges overlap, so only the p99 is clearly better. The first working version, `775c01a`, took 618, 668 and 537 ms for this pause, in an earlier series.

## Peak load without a fault

`./gemlog bench gemline --duration 60 --set generator.readBackShare=0.002` offers 150,000 appends/s and 2 million reads and deliveries a second, over 2 million logs on six servers of two cores.

Here 0.4.0 is `8f88f5e8`. No operation failed, and the servers of both releases took about 8.6 cores. **The target of a save p99 of 10 ms is missed, and 0.4.0 shows no gain.**

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| Save p50 | 24, 16, 13 | 16, 12, 13 |
| Save p99 | 64, 57, 67 | **116, 47, 66** |
| Longest save | 124, 174, 276 | 713, 113, 228 |
| Delivery p99 | 93, 71, 69 | 245, 50, 67 |
| Read p99 | 565, 169, 93 | 369, 59, 57 |

Ten minutes at this rate, and twice the rate, were not measured. Two round trips and a sync, the floor of a save, take about 0.5 ms; [the profile](request-cost.md) shows where a server's time goes.

## Beside BookKeeper

`benchmarks/comparison/compare --phases faults --fault-rates 50000 --set generator.readBackShare=0.002` runs `append-only` on four servers of two cores and a 4 GiB heap. Gemlog and BookKeeper 4.18.2 ran side by side on 16 cores each, and shared the disk. These are only one or two runs of `80a47dea`, a build of 0.3.0, in which no save failed.

| Longest save at 50,000 appends/s | Copies per acknowledgment | Crash | Pause | Before a fault |
|---|---|---|---|---|
| Gemlog | 3 | 58, 72 | 271, 128 | 10 to 46 |
| BookKeeper, quorum 3 | 3 | 945 | 2,497 | 9 to 12 |
| BookKeeper, quorum 2 | 2 | 568 | No result within the run's 110 s | 43 |

**Gemlog has not been shown to beat quorum 2 in a pause.** In [earlier runs](peer-comparison.md) with a machine to itself, that took 95 and 1,486 ms for a pause and about 250 for a crash. Without replacing the failed bookie, which leaves two copies, it took 29 to 33 and 36 to 58 ms. The [configurations](../docs/benchmarks.md#peers) differ in what a fault affects.

## Browser tabs

These runs have [a real Yjs provider in each tab](../docs/benchmarks.md#real-providers-and-hocuspocus), and four servers of one core. 0.3.0 is `92e86470` with its own client, and 0.4.0 is `d70fccf2` unless a table says otherwise. They ran alternately on one otherwise idle VM, with two to four clusters side by side on separate cores and one disk. No run had an error or a wrong document. **Both targets are missed.**

```sh
benchmarks/comparison/compare-yjs gemlog --threads 3 --pause -- tabs --warmup 35 --duration 2
```

With 1,000 tabs and 8 cores in all, one server pauses. The target is 100 ms for both figures.

| Version | Longest save | Longest delivery |
|---|---|---|
| 0.4.0 | 142, 123, 134, 176, 129, 161 | 215, 175, 190, 201, 162, 175 |
| 0.3.0 | 171, 98, 121, 123, 110, 110 | **999**, **1,036**, 143, 158, **807**, 142 |

Here 0.4.0 is `f8364a9e`. None of its deliveries takes a second, but **its median save is still slower:** 138 against 116 ms. Two of its runs and five of 0.3.0 had suspended a healthy server during the warm-up, which warms the failover's code. The tabs' own actions were up to 42 ms late. [The journal](idle-viewers-in-a-failover.md) compares the variants.

```sh
./gemlog bench tabs --directory DIR --set tabs.count=5000 --rate 1500 --warmup 30 --duration 30
```

[Overload](reconnection-storms.md): 5,000 tabs open within 15 s on four new servers that share one or two cores, with 1 GiB of heap each. The generator has six cores, and 0.4.0 is `7307e20f`. Times are in seconds.

| Cores | Version | Connected tabs | Save p50 | p99 | Delivery p50 | p99 |
|--:|---|---|---|---|---|---|
| 2 | 0.4.0 | 5,001, 5,000, 5,000 | 0.11, 0.08, 0.08 | 0.40, 0.33, 0.25 | 0.21, 0.10, 0.11 | 6.8, 2.6, 1.9 |
| | 0.3.0 | 4,832, 4,938, 5,002 | 0.27, 0.58, 0.16 | 17, 19, 0.98 | 1.5, 5.4, 0.27 | 26, 37, 21 |
| 1 | 0.4.0 | 5,000, 4,998, 5,000 | 0.36, 0.43, 0.41 | 1.1, 1.4, 1.3 | 0.95, 0.97, 1.1 | 12, 10, 11 |
| | 0.3.0 | 533, 684, 918 | 43, 38, 33 | 84, 80, 73 | 39, 35, 26 | 80, 79, 68 |

```sh
benchmarks/comparison/compare-yjs gemlog --threads 12 -- tabs --set tabs.count=3000 --rate 3000 --warmup 35 --duration 60
```

3,000 tabs make 3,000 edits and 31,000 deliveries a second, with 12 cores for the tabs. The target is a third of Hocuspocus's delivery p99, at twice its load per core. Hocuspocus acknowledges an edit at once, and stores one copy seconds later.

| System | Delivery p50 | p99 | p99.9 | Maximum | Save p99 | Servers, cores | Lateness of the tabs' actions, p99 |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 11, 11, 11 | **81, 75, 65** | 167, 175, 147 | 449, 360, 338 | 86, 81, 69 | **3.0, 2.9, 2.9** | 26, 25, 22 |
| 0.3.0 | 18, 9, 8 | 108, 66, 45 | 237, 138, 77 | 422, 220, 170 | 96, 58, 46 | 3.9, 3.5, 3.3 | 18, 12, 13 |
| Hocuspocus 4.11 | 5, 4, 4 | 42, 31, 29 | 103, 63, 50 | 297, 100, 86 | 30, 20, 20 | 2.0, 1.8, 1.8 | 9, 6, 5 |

0.4.0 takes a sixth less CPU time than 0.3.0, and its p99 is within that version's range. The tabs themselves took 9.3 cores, against 8.2 and 6.5, so their lateness is a part of each latency. The neighbors also differed: 0.4.0 ran beside the pauses, and the other two beside each other. Each minute had one or two suspensions of healthy servers with 0.4.0, and two or three with 0.3.0.

## Scale

402 servers with `cluster train` ran on 134 shared VMs of 4 cores, with 64 more for generators. A packet tunnel took 39% of each machine, and its host 10%. The *bare save* is a C program's synced write to three of those machines in the same seconds, and so their floor. Three runs alternated with three of `92e86470`, and no answer was wrong. Times are in ms. [The journal](where-the-time-goes.md) has the method.

| `fleet` beside `tabs` | This release | `92e86470` | Bare save |
|---|---|---|---|
| **150,000 appends/s, 2 million reads/s and 100,000 tabs, for 60 s** | | | |
| Java save p50 | 51, 54, 51 | 57, 57, 58 | 33, 35, 34 |
| Java save p99 | 236, 696, 301 | 449, 262, 348 | 143, 181, 165 |
| A tab's save p99 | 354, 408, 420 | 420, 375, 399 | |
| Failed Java operations, of 39 million | 0, 52,162, 0 | 85,484, 0, 0 | |
| Degraded shards | 3%, 13%, 6% | 11%, 9%, 12% | |
| **A zone pauses for 8 s, at a third of that load** | | | |
| Longest Java save | 4,784, 4,915, 5,145 | 16,253, 11,862, 3,834 | 160, 239, 229 |
| A tab's longest save | 4,981, 7,930, 8,094 | 7,438, 8,258, 8,847 | |
| Failed Java operations | 0, 0, 0 | 52,315, 39,087, 0 | |

- All failures in those 60 s were at the client of the busiest log, which takes 3,600 appends and 12,000 reads a second. Some operations also failed while the load rose on the new servers.
- The target for [a zone's pause](zone-loss.md), 500 ms above the bare save, is missed.
- On noisier machines, `19114a57` did not carry 400,000 appends/s and 250,000 tabs. It [grew](online-splits.md) from 3 to 402 servers under 5,000 appends/s and 1,000 tabs, with a longest save of 1.4 s.
- The target of 1 million tabs and 1 million appends/s is missed. 1,000 servers were not run with this release.

## Not measured again

These are from older commits, and **may not hold for this release**. The journal has their [commands, conditions and worse runs](earlier-figures.md).

| Measure | Commit | Result |
|---|---|---|
| Tabs on four cores at a delivery p99 of 100 ms | Up to `eaccae23` | 13,200 in one run. Hocuspocus, with one delayed copy, held about 8,800. The target of three times that is missed. |
| An idle tab | The same | 2.8 µs of CPU a second, and 17.5 KiB |
| 200 editors among 1,000 tabs of one room | The same | Delivery p99 40 ms |
| Chromium opens a document of 260,000 edits | [`50e3a4c7`](yjs-snapshots.md) | 121 to 183 ms from a snapshot; 5.3 s without |
| `append-only` on three servers of two cores, in steps of 4 s | `1852fab` | 283,000 appends/s at a p99 of 10 ms, and a peak of 501,000. BookKeeper: 100,000 and 200,000. Kafka with `fsync`: none, and 392,000. |
| The same load on 0.2.0 | `4cc2db7` | 119,000 to 200,000, and a peak of 321,000 to 378,000. BookKeeper: 77,000 and 213,000. |
| Save p50 at 1,000 appends/s | `1852fab` | 0.79 ms |
| Cold read of 100,000 entries | `1852fab` | 59 to 115 ms |
| Single appends over HTTP/2; HTTP/1.1 | `1852fab` | 177,000; 84,000 a second |
| TLS | `1852fab` | A tenth less peak throughput; half more p99 under `gemline` |
| Restart of a cluster with 2 million logs | `1852fab` | Longest save 4.7 s |
