# Figures of earlier builds

The performance page had grown into one table per build, and its headline came from a commit that later ones did not reach. It now has [one set of figures](../docs/performance.md), and these are the tables that it replaced. None describes the current code, and "target" means the target at the time.

Every run was open loop through the public client, with three copies, `fsync` and every answer checked. Figures are from commit `1852fab` unless a section names another. [Scale](#scale), the CPU profiles and the disk's own read time are from earlier builds, and [Browser tabs](#browser-tabs) from builds up to `eaccae23`. *Before `ea84067`* means a build on the way to that commit, which removed a server after as little as 20 ms of delay.

**A correction.** `bench failure` pins servers only with `--set cluster.coresPerServer`. The failure commands of the first section are recorded without it, so their servers may have had more than two cores.

**`append-only` on `4cc2db7`** was measured for the targets of 0.3.0, on three servers of two cores and 32 idle AMD EPYC vCPUs: 119,000 to 200,000 appends/s at a p99 of 10 ms, and a peak of 321,000 to 378,000. BookKeeper had 77,000 and 213,000. That is well below the figures of `1852fab` on this page.

## Against 0.2.0

0.2.0 (`4cc2db7`) alternated with 0.3.0 (`517918b8`) on a VM with 32 AMD EPYC vCPUs, three runs each, with default settings and servers of two cores. The two pauses ran side by side on 16 cores each. A sync took 0.13 to 0.34 ms. The host delayed the first run of 0.2.0 by 8% of its CPU time, and no other by over 1%. No run had a wrong answer, a failed save in a pause, or an acknowledgment on fewer than three copies. Times are in ms.

| `gemlog bench` | Figure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| `gemline --duration 60 --set generator.readBackShare=0.002`, six servers | Save p50 | 8,847, 512, 26 | 32, 32, 13 |
| | Save p99; the target is 10 | 13,240, 3,883, 144 | **1,024, 350, 120** |
| | Delivery p99; the target is 15 | 13,240, 4,391, 197 | **1,204, 721, 175** |
| | Errors | 1,353,000, 718,400, 0 | **208,900, 10,620, 0** |
| `failure pause append-only --rate 100000 --warmup 30`, four servers | Longest save; the target is 50 | 782, 534, 599 | **101, 96, 100** |
| | The same while the server returns | 50, 50, 33 | 80, 45, 31 |
| | Save p99 before the pause | 14, 9.3, 6.0 | 7.4, 4.4, 3.9 |
| `failure pause gemline --rate 45000 --warmup 30`, four servers, 300,000 logs, 25,000 active | Longest save | 1,313, 1,939, 913 | **246, 300, 340** |
| | Longest delivery | 4,588, 2,540, 1,925 | **1,098, 1,327, 807** |
| | Longest save while the server returns | 274, 397, 133 | 546, 493, 352 |
| | Save p99 before the pause | 30, 92, 40 | **211, 133, 180** |

Every pause of 0.3.0 above also had [needless suspensions](../docs/failure-detection.md), which probably explain the last row. Those runs predate the drills and the announced pauses.

With both (`d93853c8`), `failure pause gemline --warmup 25` with 300,000 logs and 14 generator loops on six servers, alternating with 0.2.0. No host delayed a run by over 1%, and no run had a wrong answer or an acknowledgment on fewer than three copies.

| Appends/s | Figure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| 150,000, with one subscriber per log and no reads | Longest save; the target is 50 | 916, 673, 640 | **104, 175, 90** |
| | Longest delivery | 930, 831, 782 | **252, 176, 137** |
| | Longest save while the server returns | 167, 138, 143 | 248, 176, 136 |
| | Save p99 before the pause | 11, 9.6, 12 | 13, 32, 12 |
| 100,000 | Longest save | 3,236, 1,385, 2,293 | **377, 317, 124** |
| | Longest delivery | 4,620, 1,516, 3,785 | **1,655, 725, 412** |
| | Longest save while the server returns | 2,359, 1,472, 2,293 | 641, 217, 130 |
| | Save p99 before the pause | 64, 18, 20 | 35, 55, 18 |
| | Failed saves | 5,935, 0, 0 | 0, 0, 0 |

In each run of 0.3.0, shards lost a healthy member 74 to 480 times, to drills and needless suspensions; 0.2.0 had none. At the full rate with all reads, five servers [lack the capacity](concurrent-collector.md): saves took seconds, and some failed.

## Sessions and overload

These are short runs from before `ea84067`, with default settings. "Quiet" is that VM, and "noisy" means shared machines. No answer was wrong.

| `gemlog bench` | Machine, runs | Result | Target |
|---|---|---|---|
| `editing-sessions` | Quiet, 1 | Edit p99 25 ms, longest 395; delivery p99 98; other logs' p99 13; one healthy server removed | |
| `large-room` without flushes | Quiet, 3 | Delivery p99 2,769, 1,401, 225 ms; other logs' p99 193, 145, 23, against 4 alone; healthy servers removed in each | 100 ms; 1.25x: **missed** |
| `large-room` | Quiet, 1 | Delivery p99 18 s; other logs' p99 336 ms | **Missed** |
| `cold-morning --warmup 45` | Quiet, 3 | 10,000 opens/s at p99 9.8, 56, 12.5 ms, with 1.0 disk reads each; save p99 1.4x to 4.8x | 50 ms: met twice; 1.25x: **missed** |
| `cold-morning` | Noisy, 2 | p99 188 and 1,458 ms, with failed opens, while the first merge runs | **Missed** |
| `cold-read` | Quiet, 3 | Medians of 80, 105, 78 ms | 60 ms: **missed** |
| `failure overload-recovery append-only`, 2x | Quiet, 1 | 293,000/s against a peak of 267,000; rejection p99 0.07 ms; p99 15 ms a second later; 377,251 unknown outcomes | 90%; 10 ms: met in this run |
| `failure mass-reconfiguration` | Noisy, 8 | 665 to 1,086 ms, and three copies in 15 to 51 s; **294 to 621 ms and 5 to 13 s at `2684925`** | 250 ms: **missed** |
| `failure rejoin` | Noisy, 4 | 82, 144, 183, 189 MiB/s; longest save 89 to 159 ms | 200 MiB/s; 50 ms: **missed** |
| `failure server-loss` | Noisy, 1 | 19.5 s | 15 s: **missed** |
| `failure cluster-crash` | Noisy, 4 | 3.0 to 4.9 s; 3.4 to 4.4 at `2684925` | Level |

## Speed

The machine is an otherwise idle VM with 32 AMD EPYC vCPUs and one virtual ext4 disk. A sync took 0.12 to 0.24 ms, and a loopback round trip 0.10 to 0.14 ms. Runs with `cluster.heapMib` were measured with a pre-touched heap and tuned sizes, and not yet with servers that [size themselves](../docs/capacity.md).

### Against peers

`benchmarks/comparison/compare --first-rate 50000 --fault-warmup 5 --set generator.readBackShare=0.002` runs `append-only` on 3 servers of 2 cores, each with a 4 GiB heap, in steps of 4 s. Gemlog alternated with the peers. The host was contended during the first round, in which the VM waited 150 to 208 s for its CPUs against at most 6 s later. Faults are at 10,000 appends/s, with the peers' timeouts tuned down. No run had an error or a violation.

| System | p50 at 1,000/s, ms | 1,000/s at p99 <= 10 ms | Peak, 1,000/s | Longest save: crash, ms | Longest save: pause, ms |
|---|---|---|---|---|---|
| Gemlog | 1.08, 0.78, 0.79 | 283, 367, 259 | 489, 501, 774 | 100, 70, 64 | 430, 430, 467 |
| BookKeeper 4.18.2 | 0.92, 0.78, 0.75 | 71, 100, 100 | 190, 200, 200 | 325, 234, 281 | 2,268, 2,230, 2,397 |
| Kafka 4.4.0, `fsync` | 7.9, 4.9 | none | 341, 444 | 1,234, 1,229 | 3,331, 1,190 |
| Kafka 4.4.0, no `fsync` | 0.78 | 400 | 1,537 | 1,258 | 2,077 |

![Save p99 against achieved rate, in the last run of each system](latency-against-load.svg)

These steps are short. Above about 150,000 appends/s, Gemlog [postpones merges](../docs/storage.md#runs), which it cannot do for more than a few minutes. Kafka without `fsync` likewise writes to the page cache.

### Against targets

| Measure | Target | Result | |
|---|---|---|---|
| `append-only`, rate at p99 <= 10 ms | 400,000/s, and 5x the best peer that syncs | 283,000/s, 2.8x BookKeeper. At 400,000/s the p99 is 12 to 51 ms. | Missed |
| `append-only`, peak | 3x the best peer that syncs, and above Kafka without `fsync` | 501,000/s: 2.5x BookKeeper, 1.3x Kafka with `fsync`, 0.3x Kafka without | Missed |
| Save p50 at 1,000/s | 1.5x two round trips and a sync (0.40 ms) | 0.79 ms, 2.0x | Missed |
| `gemline` on 6 x 2 cores | 150,000 appends/s at p99 10 ms | The full rate, at a p99 of 23 to 66 ms | Missed |
| Cold document of 100,000 entries | 100 ms | [59 to 115 ms](#cold-reads-and-fan-out), and up to 248 ms as the first read of a process | Met by 11 of 15 |
| 10,000 subscribers, 5% stalled | Delivery p99 50 ms | [39 to 42 ms](#cold-reads-and-fan-out) | Met, but other logs slow down |

`gemlog bench gemline --rate N --duration 10 --set generator.eventLoops=12` with `cluster.heapMib=4096`, three runs each, reading back 0.1% of the logs. No run had an error or a violation. The delivery p99 was within 1 ms of the save p99.

| Appends/s | Reads/s | Save p50, ms | Save p99, ms | Save p99.9, ms | Server cores | Client cores, with the checks |
|---|---|---|---|---|---|---|
| 100,000 | 1,330,000 | 16, 7.6, 6.4 | 34, 15, 12 | 46, 25, 18 | 7.6 | 8.1 |
| 150,000 | 2,000,000 | 23, 14, 8.8 | 56, 66, 23 | 70, 103, 32 | 8.2 | 9.5 |

At the full rate, each server's event loop is saturated, while its second core is mostly idle. A second thread for the sockets [did not help](hot-path.md#tried-and-dropped).

### Ten minutes with trimming

One run of `gemlog bench trimming --rate 150000 --set generator.readBackShare=0.01` with `cluster.heapMib=4096`, which includes merges and deletions. There was no error or violation.

| Save p50 | p99 | p99.9 | Median second's p99 | Worst second | Largest data directory |
|---|---|---|---|---|---|
| 1.3 ms | 6.8 ms | 12 ms | 3.5 ms | p99 26 ms, longest save 40 ms | 6.2 GiB, of 27 GiB appended |

### Cold reads and fan-out

The figures of this section and the next are from VMs with 8 AMD EPYC vCPUs on busy hosts, where a sync took 0.1 to 0.4 ms. Each of three runs had its own VM, with 3 servers of 2 cores and the generator on the other 2. No run had an error or a violation.

`gemlog bench cold-read` opens five documents of 100,000 entries with the page cache evicted. Each server held 2,800 MiB, and used at most 654 MiB of memory. Such a disk reads a document's 34 MiB in 22 to 36 ms.

| Open through | Run 1 | Run 2 | Run 3 | Target of 100 ms |
|---|---|---|---|---|
| `GemlogClient.read` | 83 to 115 ms | 59 to 110 ms | 77 to 112 ms | Met by 11 of 15 |
| The same, as the first reads of all processes | 118 to 248 ms | 113 to 222 ms | 109 to 198 ms | Missed, while the JVMs load and compile the code |
| A subscription from entry 1 | 68 to 91 ms | 79 to 130 ms | 77 to 98 ms | Met by 14 of 15 |
| HTTP | 133 to 172 ms | 116 to 148 ms | 108 to 144 ms | Missed: it adds a hop, and requests one page at a time |

`gemlog bench fan-out --warmup 20 --duration 20 --set cluster.coresPerServer=0 --set generator.eventLoops=4` delivers 960,000 to 970,000 entries a second to the 10,000 subscribers of one log. The hosts took 2% to 10% of the CPU time.

| Measure | Three runs | Target |
|---|---|---|
| Delivery p50 | 13, 14, 15 ms | |
| Delivery p99 | 40, 39, 42 ms | 50 ms: met |
| Save p50 over all logs | 4.7, 5.3, 5.4 ms; without subscribers 2.8, 3.8, 1.7 | Unaffected: missed |
| Save p99 over all logs | 20, 21, 21 ms; without subscribers 25, 18, 12 | Unaffected: within 3 ms in two runs, missed in the third |

### Other workloads

Each row is `gemlog bench WORKLOAD --duration 20 --set generator.threads=1 --set generator.eventLoops=2 --set generator.readBackShare=0.01`, with its default rate unless one is given. The first row is the reference for these VMs.

| Workload | Appends/s | Save p50, ms | Save p99, ms | Note |
|---|---|---|---|---|
| `append-only` | 100,000 | 4.7, 2.6, 1.4 | 115, 21, 19 | |
| `hot-log` | 100,000 | 3.8, 2.4, 1.2 | 17, 14, 9.8 | |
| `tiny-entries` | 100,000 | 1.6, 1.6, 1.0 | 13, 11, 15 | |
| `slow-sync` | 100,000 | 7.6, 7.4, 6.6 | 28, 25, 24 | A save waits for the sync in progress, and then for its own |
| `uniform` | 100,000 | 5.6, 4.4, 5.6 | 33, 23, 774 | The generator's own lag was 17, 10 and 762 ms |
| `mass-creation` | 100,000 | 5.8, 4.8, 2.5 | 100, 191, 105 | The index grows throughout |
| `contended` | 50,000, of which 76% to 80% conflict | 6.7, 5.2, 5.5 | 26, 48, 30 | 64 clients on 2 cores |
| `mixed-sizes` | 20,000 | 1.9, 1.2, 1.6 | 32, 18, 29 | p99.9 of 50 to 56 ms |
| `huge-entries` | 25 | 7.1, 5.3, 7.5 | 49, 22, 67 | |
| The same, `--set cluster.heapMib=1024` | 25 | 7.3, 5.3, 6.6 | 22, 15, 22 | |
| `long-history --rate 10000 --set generator.clients=16` | 10,000 | 2.9, 1.6, 2.2 | 18, 9.7, 14 | Read p99 of 13, 6.5, 9.5 ms |
| The same with a tenth of the history | 10,000 | 2.9, 1.7, 3.4 | 14, 8.2, 15 | Read p99 of 12, 7.1, 13 ms |

In `gemlog bench failure crash long-history --rate 3000`, the restarted server was a member again after 4.7, 5.8 and 3.8 s, and with a tenth of the history after 4.1, 4.8 and 3.6 s. The longest save was 124 to 325 ms.

| Command, with the JVM's start | One line | 1 million short lines, 7 MB | 1 million lines of 255 B | 245 lines of 1 MB |
|---|---|---|---|---|
| `gemlog append` to new servers | 0.8 to 1.1 s | 1.4 to 1.8 s | 8.4 to 9.3 s | 3.2 to 4.0 s |
| `gemlog read`, page cache evicted | 0.9 to 1.0 s | 1.3 s | 2.1 to 2.4 s | 2.2 to 2.3 s |
| `append` again, until `read --follow` has printed all | | 1.7 to 2.4 s | 4.9 to 5.1 s | |

`gemlog read` prints a cold document of 100,000 entries in 1.1 to 1.3 s, and with `--json` in 1.1 to 1.7 s.

### Against commit 775c01a

The two commits ran alternately with default sizes, as `gemlog bench WORKLOAD --rate N --warmup 20 --duration 10 --set generator.readBackShare=0.001`. No run had an error or a violation.

| Workload | Appends/s | Save p99 of 775c01a, ms | Current save p99, ms |
|---|---|---|---|
| `append-only` | 200,000 | 5,472, 39, 31 | 12, 10, 11 |
| `gemline` | 50,000, with 665,000 reads/s | 58, 24, 29 | 11, 10, 11 |

### Roofline

On this VM a cache miss costs 200 to 400 ns, and a socket call 5 to 10 µs. A 256-byte save takes about 320 bytes in the log and 300 in a run.

| Operation | Limit | Measured |
|---|---|---|
| Save: disk | Three copies, written twice, at 1.3 GB/s: 700,000/s. With one merge's read and write, 360,000/s. | Peak of 501,000 to 774,000/s on a calm host, in steps of 4 s |
| Save: event loop | Each of three servers stores every record. Five copies of its bytes and three cache misses take about 1 µs: 1,000,000/s. | 1.6 µs at the peak. A save also needs 0.7 µs of the flush thread and 0.4 of the log's. |
| Save: latency | Two round trips and a sync: 0.40 ms | 0.79 ms. Three more threads wake with cold caches, and three servers sync on one disk queue. Polling would save a fifth, for two more cores. |
| Delivery | One cache miss and three copies: 0.4 µs | About 0.7 µs, without the socket call |
| Tail read | Three dependent cache misses, which overlap in a batch, and four copies: 0.6 µs | 2 to 3 µs, without the socket calls |
| `gemline`: sockets | An iteration receives from and sends to 64 clients: 0.6 to 1.3 ms. A save waits for four to five iterations on three servers. | A third of the loop's time, and most of the latency |
| Cold read | 34 MiB from the disk: 22 to 36 ms | 59 to 115 ms |

The peak is therefore near the limit of one shared disk. The rate at a p99 of 10 ms is limited by the event loop, which needs spare time to catch up after a collection of 3 to 6 ms. The figures per operation come from CPU profiles on a busier machine.

Measured trade-offs: [fan-out or chain](fan-out-or-chain.md), [confirmed reads or leases](read-confirmation.md), [sorted runs or RocksDB](sorted-runs-and-index.md), [epoll or io_uring](epoll-or-io-uring.md), and [direct or buffered writes](direct-io.md).

## Failures

Each row is `gemlog bench failure` with the arguments shown; [Benchmarks](../docs/benchmarks.md#failures) describes the scenarios. A whole cluster and its generator shared one VM with 8 AMD EPYC vCPUs and one disk (sync 0.1 to 0.5 ms, round trip 0.1 ms), without pinning. The runs were spread over several VMs, whose hosts took up to 7% of the CPU time. Before any fault, the longest save was 5 to 94 ms. No run had a wrong answer, and no save failed except under overload.

| Fault | Arguments | Target | Runs | Median | Worst | Result |
|---|---|---|---|---|---|---|
| Crash | `crash` | Longest save 250 ms | 10 | 209 ms | 258 ms | **Missed** in 1 run |
| Pause | `pause` | Longest save 700 ms | 10 | 532 ms | 638 ms | Met |
| | `pause-with-leader` | Longest save 1.5 s | 3 | 501 ms | 564 ms | Met |
| 15,000 reconfigurations | `mass-reconfiguration` | All decided in 1 s | 3 | 468 ms | 533 ms | Met |
| Disk stalls of 2 s | `disk-stalls` | One delay of 600 ms | 3 | 465 ms | 502 ms | Met |
| | | Then p99 within 1.25x | 3 | 0.95x | 1.19x | Met |
| Slow disk | `slow-disk` | Removed in 10 s | 3 | 4.5 s | 4.5 s | Met |
| Overload, 5 minutes | See below; 12 client threads | Fast rejections, no removal | 1 | | p99 36 ms, 86 memberships | **Missed**, on a contended host |
| | The same with 4 client threads | The same | 1 | | p99 11 s, 0 | **Missed** |
| | Three servers on one core | The same | 1 | | p99 17 ms, 309 memberships | **Missed** |
| Stalled subscribers | `stalled-subscribers` | The same | 3 | p99 15 ms | p99 18 ms | **Missed** in 1 run: 13 ms against 7 before |
| Rejoin, 5 GiB | `rejoin` | 100 MiB/s | 2 | 137 MiB/s | 137 MiB/s | Met, copying 1.01x the missing bytes |
| | | Longest save 100 ms | 2 | 31 ms | 34 ms | Met |
| | | p99 within 1.25x | 2 | 2.6x | 2.9x | **Missed**: 5 and 7 ms, on one shared disk |
| Loss of a server with 5 GiB | `server-loss`, on the 32-vCPU VM | Three copies in 60 s | 1 | | 27 s | Met; longest save 73 ms |
| Planned changes | `drain` | Longest save 100 ms | 3 | 125 ms | 137 ms | **Missed** |
| | `rolling-restart` | The same | 3 | 111 ms | 114 ms | **Missed**; met on [separate machines](#one-server-per-machine) |
| | `add-servers` | The same | 3 | 170 ms | 206 ms | **Missed** |
| Restart, 2 million logs, cold page cache | `large-restart` | A member in 5 s | 3 | 3.2 s | 4.1 s | Met |
| | `cluster-crash` | Longest save 15 s | 3 | 4.6 s | 4.7 s | Met |

- **The misses in a crash and in planned changes** come mostly from the JVM. A reconfiguration deoptimizes the hot path of every process, and recompiling it saturates the shared cores.
- **The return of a server delays saves again,** by up to 190 ms.
- **Fewer than three copies.** Appends to the failed server's shards are acknowledged on two copies until it is back. With the server away for 3 s, three copies returned 3.4 to 4.8 s after a restart began and 1.0 to 2.4 s after a pause ended.
- **Overload** is `overload append-only --rate 100000 --set cluster.coresPerServer=1` with 64-byte entries and 12 clients, on the 32-vCPU VM. It offers twice the peak that its search finds, under `-Xmx8g`, which the generator needs.
  - With `--set generator.eventLoops=12 --set generator.threads=6`, the servers completed 386,000 of 644,000 appends/s. Accepted saves had a p99 of 5.6 s, 73,000 had an unknown outcome, and a server grew to 5.4 GiB. The VM waited 228 s for its CPUs, which may explain the removals.
  - With the default 4 event loops, they completed only **25,000** of 748,000 appends/s, and 766,000 saves had an unknown outcome. The clients' threads were [saturated by rejecting writes](overload.md#a-client-that-only-rejects).
  - With all three servers on one core of an 8-vCPU VM and the default heap, they completed 69,000 of 106,000 appends/s within 1.2 GiB each, and 51,000 saves had an unknown outcome. An event loop can then pause for more than `failure-timeout`.
- **`packet-loss`** drops heartbeats only. The [black-box check](../docs/testing.md) has real loss.

### Pinned servers at 250,000 appends/s

`gemlog bench failure SCENARIO append-only --rate 250000 --warmup 18 --set cluster.coresPerServer=2 --set cluster.heapMib=4096 --set generator.readBackShare=0.0005`, six runs each, on an otherwise idle VM with 32 AMD EPYC vCPUs (sync 0.13 to 0.19 ms). The rate is 70% of what the disk allows with merges. No save failed, and no healthy member was removed.

| Fault | Removal | Longest save: median | Worst | During the return | Result |
|---|---|---|---|---|---|
| Crash | 88 to 150 ms | 145 ms | 180 ms | Up to 321 ms | Met, except during one return |
| Pause | 370 to 485 ms | 480 ms | 535 ms | Up to 304 ms | Met |

After the removal, two servers work off the backlog beside the whole load, oldest first. On a slower or busier host they have less headroom, and [saves take longer](failover-at-peak-load.md#on-other-machines).

### One server per machine

Three servers of 4 vCPUs each had their own VM. A fourth had the controllers and `gemlog bench fleet --rate 1125 --set logs.count=15000 --set logs.activeCount=375`. The round trip was 1.7 ms, and the median second's p99 was 16 ms. In one run, each fault hit each server once, without an error or a wrong answer.

| Fault | Longest save | Afterwards |
|---|---|---|
| Crash | 124, 77, 90 ms | At most 51 ms during the return |
| Pause | 428, 446, 406 ms | At most 36 ms during the return |
| Four disk stalls of 2 s | 395, 371, 383 ms | At most 51 ms during the other three stalls, with a p99 as before |
| Rolling restart | 35, 39, 56 ms | |

### A Yjs editor's own server

A Chromium tab replays one of Joseph Gentle's [editing traces](https://github.com/josephg/editing-traces) through the [Yjs provider](../docs/yjs.md) to a second provider, at 200 transactions a second. The server of both gets a signal, and a run's figure is the longest time from an edit to its acknowledgment or delivery. The rest of the trace follows at full speed. In all 30 completed runs, the viewer and a new provider ended with the trace's final text. **Beside `gemline` at the full rate, every signal misses its target.**

| Signal | Runs, ms | Before the fault, ms | Target |
|---|---|---|---|
| SIGTERM | 440, 531, 958 | 197 to 643 | 100 ms: **missed** |
| SIGKILL | 329, 495, 277, 322 | 89 to 212 | 100 ms: **missed** |
| SIGSTOP | 503, 622, 589, 573 | 85 to 173 | 500 ms: **missed** |

The target asks for ten runs. No edit was lost or doubled, but **the load itself was not sustained**, and 11.6 million of its operations failed. Without load, a build before `ea84067` had medians of 31, 50 and 383 ms.

Commit `a34bfaf` ran with default settings on an otherwise idle VM with 32 AMD EPYC vCPUs and one disk, on loopback without TLS. Six servers had two pinned cores each. Three controllers, the generator and the browser shared the other 20. A sync took 0.15 to 0.17 ms, and a round trip 0.12 to 0.14 ms.

```sh
# DIRECTORY holds the traces as *.json.gz
npm run bench:failover -- 4 SIGKILL SIGSTOP SIGTERM --traces DIRECTORY --servers 6 --cores-per-server 2 \
  --load-rate 150000 --load-seconds 400
```

## Scale

**Machines.** Separate virtual machines, whose speeds differ by up to a factor of two: 136 of 3 cores for the servers, in three zones, 64 of 3 cores for the generators, and three of 4 cores for the controllers. The round trip was 0.9 to 8.4 ms (median 3.1), and an idle 4 KiB sync on such machines takes 0.25 to 0.55 ms. All traffic passed through a tunnel on each machine, which took half a core. The servers had default settings and 40 shards each, and there was no TLS. Each figure is one run, started with [`gemlog-nodes`](../docs/deployment.md).

### 400 servers

```sh
gemlog bench fleet --bootstrap $SERVERS --partition $INDEX/64 --start-at $TIME --output $INDEX.json \
  --rate 150000 --duration 600 --warmup 40 --set logs.count=2000000 --set logs.activeCount=50000 \
  --set generator.clients=1 --set generator.eventLoops=1 --set generator.readBackShare=0.1
```

A generator checks only its own logs, so the ten subscribers of a log share one client. Subscribers on different clients would cost more packets.

| Run at 150,000 appends/s | Appends/s | Reads/s | Save p50 | p99 | p99.9 | Longest | Delivery p99 | Errors | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 600 s, with the first five faults below | 149,990 | 1,999,058 | 18 ms | 73 ms | 171 ms | 1.2 s | 73 ms | 0 | 0 |
| 90 s, on 397 servers, losing two machines | 150,513 | 1,993,061 | 22 ms | 175 ms | 684 ms | 1.8 s | 467 ms | 0 | 0 |
| 40 s, with a zone paused | 150,192 | 2,001,407 | 20 ms | 557 ms | 1.1 s | 1.6 s | 659 ms | 0 | 0 |

In the long run, the machines were 66% busy and no healthy server was removed. The longest save of a second was 175 ms in the median and 303 ms at the 90th percentile, and reached 1.2 s without a fault. The table includes that noise. An earlier version, with 24 generator machines whose tunnels were saturated, had a p99 of 1.9 s and 38,381 timeouts.

| Fault | Longest save | Target |
|---|---|---|
| `kill -9` of a server, twice | 356 and 264 ms. It rejoined within 14 s. | 250 ms: **missed** |
| Pause of a server, twice | 548 and 679 ms | 700 ms |
| Loss of all of a server's outgoing packets | 540 ms | 700 ms |
| 2 s disk stalls every 4 s | 458 ms once, then p99 50 ms against 52 before | 600 ms |
| Pause, with `kill -9` of the controller leader | 974 ms | 1.5 s |
| Loss of a machine with three servers, twice | 724 and 716 ms | 700 ms: **missed** |
| The repairs 60 s later, which took 6 and 12 s | 983 ms and 1.8 s. Reads took up to 4.4 s, and deliveries up to 17 s. [Their causes](subscriber-lag.md) have since been addressed, and the run has not been repeated. | |
| Pause of a zone, and of the controller leader | 1.6 s | 3 s |

| Event | Result |
|---|---|
| Start of all 64 clients at once | They opened 2 million logs and subscribed within about 15 s, without an error. |
| `kill -9` of every process under 10,000 appends/s, controllers started last | Every waiting save was acknowledged within 11 s of the controllers' start, although one machine was lost meanwhile. |

### 1,000 servers

The same machines ran seven or eight servers each, so a server had 0.4 cores. The controllers ran with `-XX:+UseG1GC -XX:TieredStopAtLevel=4 -Xms2g -Xmx4g`.

| Step | Result |
|---|---|
| Forming 40,000 shards | 18 s from the start of the processes, and no member was removed |
| Creating 20 million logs, as fast as possible | 55 s. The saturated machines missed heartbeats, and up to 7% of the shards lacked a member until it ended. |
| `fleet` at 50,000 appends/s for 70 s, with 50,000 active logs | 50,024 appends/s and 665,515 reads/s; save p50 20 ms, p99 113 ms, longest 1.1 s; no error or violation. Higher rates were not run. |
| Longest save after a `kill -9` | 241 ms |
| Longest save after three pauses | 524, 460 and **901 ms, which misses 700 ms** |

The controllers changed leader five times, four of them while `admin status` ran every 3 s. The scan behind a status has since moved off the event loop. The run has been repeated only with [stub servers](K31-status-causes-elections.md), where a status caused no election.

### Cost against the number of servers

![Costs against the number of servers](cost-against-servers.svg)

The blue figures are medians of `gemlog-nodes measure`, 140 s after the start. The orange ones come from `testing/simulation-tests/simulate fleet N`, which has one zone and charges no time for computation.

An idle server's memory does not grow with the cluster: the largest of 1,000 was 187 MiB. **Its CPU misses 2% narrowly at 400 and 1,000 servers**, where the 95th percentiles were 3.2% and 5.6%. Most of it is the wake-ups for heartbeats, at about 100 microseconds each on these machines. A minute after a load, a server with full caches was still 270 to 560 MiB resident.

### Throughput against the number of machines

`append-only` with `logs.zipfExponent=0` and 5,000 logs per machine, for 10 s after 8 s of warm-up. Each machine ran one server, and each had one generator machine. `generator.maxOutstanding=10000` limited the load, so every append had three copies.

| Machines | Appends/s, in two runs | Share of linear | Packets received per append | Rejected |
|---|---|---|---|---|
| 3 | 234,251; 257,099 | 100% | 0.2 | 0 |
| 12 | 632,120; 627,514 | 64% | 0.7 | 9 |
| 48 | 1,614,518; 1,663,318 | 42% | 1.6 | 235 |

This **misses 80%**. Batches shrink as traffic spreads over more clients and peers, and a packet is expensive in these tunnels. The slowest machine also paces all others: among the 48, one lost 28% of its cores to its host. At a fixed 20,000 appends/s per machine, all sizes kept up without an error, with a save p99 of 83 ms, 226 ms and 3.3 s. At 40,000, the 12 rejected 8,892 appends and the 48 fell behind.

### Memory per log

[Storage](../docs/capacity.md#full-disks) has the heap per log and the disk bytes per entry.

## Browser tabs

These are [`tabs` runs](../docs/benchmarks.md#browser-tabs) on four servers of one core unless the workload says otherwise, with one figure per run of 10 to 60 s. Times are in ms. No run had an error or a wrong answer. Figures without a mark are from an otherwise idle VM with 32 AMD EPYC vCPUs, where up to four clusters ran side by side, after `gemlog cluster train` for 0.3.0. ‡ marks a host that delayed that VM by over 5% of its CPU time, and † a shared machine without training. The releases did not alternate.

| Load | Figure | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|---|
| `failure pause tabs --warmup 40` | Longest save | 507, 527, 568, 513, 1,347 | 99, 106, 125‡ | 100: **missed** narrowly |
| | Longest delivery | 508, 541, 598, 516, 1,352 | 124, 134, 897‡ | 100: **missed** |
| `failure crash tabs --warmup 40` | Longest save | 261, 262 | 98, 102, 81‡ | 100 |
| | Longest delivery | | 98, 117, 109‡ | 100: **missed** narrowly |
| `failure stop tabs --warmup 40` | Longest save | 212, 167 | 38, 18‡ | 100 |
| | Longest delivery | | 41‡ | 100 |
| A pause of 3 s behind nginx | Longest save; delivery | | 140†; 162† | 100: **missed** |
| `tabs`, 1,000 tabs | Delivery p99 | 9.8 | 6.0; untrained 8.3 | 10 |
| With `--secure` | Delivery p99 by tabs | 1,000: 13.2 | 1,000: 9.3. 3,000: 29‡ | |
| `--warmup 0 --duration 10`, 2,000 tabs | Save p99 | | 975; 2,474† | 3x the warm p99: **missed** |
| `idle-tabs`, 5,900 and 14,000 | µs per tab and second | 52, 55, 51 | 2.8† | 4 |
| | KiB per tab | 19, 19, 18 | 17.5† | 20 |
| `large-room-tabs` | The room's delivery p99; longest save | 50 | 40; 70 | 100 |
| | Other rooms' delivery p99 | 30; alone 9.6 | 11.5; alone 7.6 | 1.25x: **missed** |
| `large-room` without flushes, in Java | The room's delivery p99; longest save | | 56; 70 | 100 |
| | Other logs' save p99 | | 12.5; alone 6.0 | 1.25x: **missed** |

A 4 GiB heap admits 51,000 idle tabs, but 20,000 file descriptors kept the runs at 14,000. [Yjs](../docs/yjs.md) has the time to open a long document.

### Tabs on four cores

The target is three times Hocuspocus's tabs at a delivery p99 of 100 ms, about 26,400, and is **missed**: Gemlog held 1.5 times as many. A new server's compiler [gets too little of a saturated core](tabs-per-core.md), so a server that is loaded within minutes of its start stays slow. Above 10,000 tabs, the runs need [several generators](../docs/benchmarks.md#several-generators).

| Servers | Delivery p99 by tabs |
|---|---|
| Hocuspocus 4.11 | 6,000: 48. 8,000: 72. 8,800: 232‡. 9,500: 121. 11,000: 4,358 |
| 0.2.0 | 3,000: 82 |
| 0.3.0 | 6,000: 16†. 12,000: 244† after 30 s. **13,200: 93†** after 96 s. 17,500: 2,556‡. 26,400: 3,834‡, with a save p99 of 130 |
| 0.3.0 with the compiler threads on other cores, which is no default | 21,000: 69†. 24,000: 256† |

Hocuspocus keeps one delayed copy, and its figures include the lateness of real providers in Node.js. With 1,500 tabs, Gemlog's servers used 1.8‡ cores for real providers and 1.5‡ for the generator. The delivery p99 was 87‡ and 30‡, and the real providers themselves were 36 ms late at p99.

## HTTP and TLS

Each table comes from one 8-vCPU AMD EPYC VM with a sync of 0.1 to 0.4 ms, whose host took up to 3% of the CPU time, or 11% during one pair of `gemline` runs at 5,000/s. Three servers have two cores each; the generator and the controllers share the other two, on loopback. A cell lists three runs. No run had an error or a violation.

### HTTP

`gemlog bench http --warmup 28 --duration 10` appends single entries of 256 bytes, with the options below. **HTTP/2 meets the target of 100,000 appends/s, and HTTP/1.1 misses it.**

| Protocol | Options | 1,000 appends/s | p50, ms | p99, ms | Server cores |
|---|---|---|---|---|---|
| HTTP/2 | `--rate 0 --set connections=30 --set http2Streams=120` | 177, 190, 170 | 19, 17, 19 | 48, 43, 50 | 4.6-4.8 |
| | The same with `--secure` | 162, 154, 167 | 21, 21, 20 | 50, 54, 50 | 4.7-4.8 |
| | The same without TLS, at `--rate 100000` | 100, 100, 100 | 3.8, 4.9, 7.1 | 17, 64, 78 | 4.2-4.3 |
| HTTP/1.1 | `--rate 0 --set connections=3000` | 84, 84, 76 | 24, 25, 28 | 65, 56, 63 | 4.5-4.6 |

`--rate 0` is a closed loop, so its latency is that of the queue. An HTTP/1.1 request costs the server a `recv` and a `send` of its own, which are about 60% of the HTTP thread; HTTP/2 requests share them. The generator used 1.9 of its two cores, but [more of them did not help](http-gateway.md#a-larger-generator).

One server holds 15,000 SSE subscribers over HTTP/1.1: add `--set subscribers=15000 --set connections=60`. Latency runs from the append's due time to its arrival at a subscriber. Each delivery is one `send`, so an entry for all 15,000 takes the server's two cores 200 to 300 ms.

| Options | Deliveries/s | Delivery p50, ms | Delivery p99, ms | Append p99, ms |
|---|---|---|---|---|
| `--rate 1000 --set logs=1000` | 15,000 | 1.3, 1.5, 1.1 | 10, 15, 12 | 9, 15, 10 |
| `--rate 5 --set logs=1` | 75,000 | 124, 115, 91 | 293, 283, 270 | 33, 23, 19 |
| `--rate 100 --set logs=10` | 150,000 | 38, 48, 92 | 176, 194, 279 | 89, 95, 141 |

### TLS

Plaintext alternated with `--secure`, which puts BoringSSL and tokens on every connection. **TLS costs `append-only` a tenth of its peak on average, which is within the spread. It costs more with the small frames of `gemline`, whose p99 rises by about half.** The generator's two cores also do the clients' half of TLS, which the latencies include.

| Workload | Measure | Plaintext | TLS |
|---|---|---|---|
| `append-only` | Peak, 1,000 appends/s (1) | 349, 267, 286 | 295, 275, 245 |
| | p50 at 50,000/s, ms (2) | 1.0, 1.2, 1.5 | 1.3, 1.6, 1.4 |
| | p99 at 50,000/s, ms | 7.6, 7.6, 8.8 | 18, 15, 12 |
| `gemline`, half size (3) | p50 at 5,000/s, ms | 4.5, 12, 6.2 | 9.3, 18, 7.8 |
| | p99 at 5,000/s, ms | 22, 41, 28 | 37, 57, 37 |
| | p99 at 20,000/s, ms | 179, 181, 163 | 251, 289, 227 |

1. `gemlog bench append-only --rate 500000 --warmup 25 --set generator.maxOutstanding=10000 --set generator.eventLoops=2`
2. `gemlog bench append-only --rate 50000 --warmup 25 --set generator.eventLoops=1`
3. `gemlog bench gemline --rate N --warmup 30 --set cluster.servers=3 --set logs.count=1000000 --set logs.activeCount=25000 --set generator.eventLoops=2`

All had `--duration 10 --set generator.threads=1 --set generator.readBackShare=0.02`. `gemline` at full size needs a larger machine, and is not measured with TLS. The JDK's own TLS, which a Java client uses without `netty-tcnative`, is slower: [the journal](security.md) compares them.
