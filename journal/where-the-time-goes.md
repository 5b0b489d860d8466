# Where the time goes

The main job at full size: 402 servers, 16,080 shards and 2 million logs, under `fleet` at 150,000 appends/s and 2 million reads/s from 64 Java clients, beside 100,000 browser tabs with 30,000 edits/s.

The question for the latest run, since the two before it were on different machines: **on the same machines, do 402 servers carry this load without a failed operation and within twice the bare save, and how long does a zone's pause delay a save, with `92e86470` and with this release?** [It comes first](#this-release-against-92e86470), and the [earlier tables](#before) follow.

## Method

There were 134 virtual machines of 4 AMD EPYC cores with three servers each, in three zones, three for the controllers and 64 for the generators. Their hosts are shared, and their speeds differ by up to a factor of two. Every packet passes through a tunnel on the machine's own cores. Settings were the defaults, with `-XX:MaxRAM` of 3.6 GiB, a log of collections and the caches of `cluster train`. In the earlier runs, the load rose 60 s after a cold start, and was measured from 130 s.

| Measure | Source |
|---|---|
| The limit | A C program on the same machines, during the same seconds. Its *bare save* sends 280 bytes to a machine, which forwards them to two others. All three write 4 KiB with `O_DIRECT` and `O_DSYNC`, and it acknowledges. It also times round trips and syncs. |
| Shares of a machine | `/proc/stat` and each process's CPU time, every 10 s. The tunnel is what remains of the busy time, with the interrupts and the probes. |
| A thread's wait for a core | `/proc/PID/task/*/schedstat`. It includes the time that a host takes to wake an idle virtual core. |
| Shares of Gemlog's CPU time | async-profiler with kernel stacks, on six servers and the controllers, for 25 s |
| Parts of a save | The servers' histograms of commits and of HTTP writes, interpolated within buckets that double |

## This release against `92e86470`

Three runs of each alternated on the same machines, each with a new cluster and its own release's clients. The first new one is `d70fccf2` with the [client's fix](zone-loss.md#the-30-s), and the others are `99bf7eec`. The load rose 40 to 100 s after the start, and was measured for 60 s from 40 s later. Two thirds of the generators then stopped, and 25 s later a zone was paused for 8 s. The Java clients' timeout was the default, 10 s. No answer was wrong, and each run read back 77,000 logs.

**Hosts took 9% to 10% of the CPU time in every run,** and over 35% of the worst machine's. The Java generators issued 99% of their operations within 11 ms without a fault. The tabs' generators of this release lagged by 0.4 to 0.9 s at p99 during the pause, which their figures include. Times are in ms, one for each run.

| Without a fault | `92e86470` | This release | The limit, in this release's runs | Ratio |
|---|---|---|---|--:|
| Java save p50 | 57, 57, 58 | 51, 54, 51 | The bare save: 33, 35, 34 | 1.5 |
| p99 | 449, 262, 348 | 236, 696, 301 | 143, 181, 165 | 1.7, 3.8, 1.8 |
| p99 without the generator of the busiest log | 293, 236, 289 | 229, 336, 260 | The same | 1.6, 1.9, 1.6 |
| Longest | 2,638, 2,212, 2,376 | 3,342, 3,113, 1,286 | 856, 920, 628 | |
| **Failed operations, of 39 million** | 85,484, 0, 0 | 0, **52,162**, 0 | | |
| Java read p99 | 897, 328, 410 | 301, 2,621, 463 | | |
| Java delivery p99 | 1,294, 289, 393 | 264, 3,473, 377 | | |
| A tab's save p50 | 98, 98, 101 | 86, 91, 88 | With a round trip: 44 | 2.0 |
| p99 | 420, 375, 399 | 354, 408, 420 | | |
| A tab's delivery p99 | 504, 434, 459 | 430, 518, 516 | | |
| A commit, p50 | 30, 31, 32 | 26, 28, 27 | A round trip and a sync: 11 | 2.4 |
| Degraded shards | 11%, 9%, 12% | 3%, 13%, 6% | | |
| Suspensions | 58, 56, 41 | 85, 52, 60 | | |
| Tabs' lost connections | 5,850, 4,531, 5,065 | 11,250, 17,477, 19,054 | | |

| A zone's pause | `92e86470` | This release |
|---|---|---|
| Java saves during it: p50 | 39, 83, 67 | 59, 94, 42 |
| p99 | 4,194, 5,210, 2,474 | 2,753, 2,556, 2,605 |
| **Longest, in it or after it** | **16,253, 11,862, 3,834** | **4,784, 4,915, 5,145** |
| p99 in the 42 s after it | 6,685, 6,423, 264 | 238, 285, 210 |
| **Failed operations** | **52,315, 39,087, 0** | **0, 0, 0** |
| A tab's longest save | 7,438, 8,258, 8,847 | 4,981, 7,930, 8,094 |
| The longest bare save during it | 218, 192, 238 | 160, 239, 229 |

| Phase, in the last run | Half; 90%; last | Limit | Why the last were last |
|---|---|---|---|
| Servers are registered | 1.8; 2.5; 3.4 s | The JVM listens after 1.6; 2.2; 3.0 s | Their JVMs started late |
| Shards are placed | 6.3 s, by polling. All runs of both releases took 6.0 to 8.6. | 3.4 s, and 1.6 s to send the view | No run waited for a slow server |
| A server first suspects the paused zone | 0.34; 0.39; 0.48 s | `failure-timeout`, less half a heartbeat interval | |
| It proposes its last removal | 0.67; 1.2; 1.9 s | The same | Not found |
| A Java client completes its last save of over 1 s | 4; 4; 6 s | 0.4 s, and 1.1 s to push 16,080 changes to 267 servers | Not traced. Clients completed 15% of their saves in the first second, and caught up in the third. |

| Time of a server's machine, without a fault | `92e86470` | This release |
|---|--:|--:|
| The tunnel, interrupts and probes | 39% | 39% |
| Gemlog, computing | 15% | 13% |
| Gemlog, compiling | 5% | 6% |
| Gemlog, sending and receiving | 4% | 4% |
| Gemlog, polling and waking threads | 4% | 5% |
| Gemlog, writing to the disk | 3% | 3% |
| Taken by the host | 10% | 10% |
| Idle, with a write outstanding | 5% | 5% |
| Idle | 15% | 16% |
| A server's event loop: running; waiting for a core | 17%; 51% | 16%; 49% |
| Of that running, failure detection | 19% | 9% |
| The leader's event loop: running | 54% | 44% |
| Heartbeats of a machine per second | 541 | 421 |
| Collections: p50; p99 | 20; 75 ms | 17; 67 ms |

Those are one run each, and Gemlog's parts come from profiles of two servers. These machines were quieter than the earlier ones, where the bare save took 120 ms, so they show little of what [detection under noise](failure-detection-under-noise.md) gains.

Two more runs are not in the tables. The generators of the first, with `92e86470`, were started too late. The second, `6c6e96c1`, revealed the client's fault: its longest save after the pause took 15.4 s, with 116,627 errors. Without a fault it failed 559,599 operations, all of the busiest log's generator, with deliveries up to 34 s late. Reads got a larger share of a backlogged loop before the last two runs.

### What stands in the way

1. **The busiest log.** Every failure in a measured minute was at the one generator that sends its 3,600 appends and 12,000 reads a second over one connection. It failed in one of three runs of each release. We did not separate its primary's loop from the tunnels.
2. **Cold servers on the slowest machines.** Some operations also failed while the load rose, in all three runs of this release and at least one of the old. They are not counted above. In the worst case, a server whose machine had 2% of its time idle left clients without an answer for 10 s, and kept its primaries for about 20 s.
3. **A zone's pause takes 5 s, against a target of 0.7.** Detection ends after 0.5 s. What follows is 16,080 changes for each of 267 servers, their gateways and every client.
4. **Packets.** The tunnel still takes more of a machine than Gemlog. Their number fell by only 4%.
5. **Suspensions** still occur once a second among 402 servers, though they do not pile up. At the end of the last run's minute, the ten servers that the leader found slow would explain the 950 degraded shards.

## Before

These are single runs, on other machines.

### Before the first fixes: `451a579e`

| Phase | Typical; slowest 1%. Or half; 90%; last | Limit | Ratio | Why the last were last |
|---|---|---|--:|---|
| Servers are registered | 1.5; 2.0; 2.7 s | The JVM listens after 1.3; 1.8; 2.4 s | 1.1 | Slow machines: three of the last four had also started last |
| Shards are placed | Between 3.9 and 5.4 s, by polling | 2.7 s, and 1.6 s to send 400 KB to each server at the leader's pace | 1.3 | They wait for the last server |
| A round trip | | 25; 145 ms. On idle machines 3.2; 18 | | The tunnel waits for a core |
| A sync | | 2.0; 37 ms. Idle 0.7; 9.3 | | |
| A commit, at the primary | About 50; 300 ms | A round trip and a sync: 27 ms | 1.9 | It waits for the slower of two backups |
| A tab's save | 182; 868 ms. The longest took 5.7 s. | The bare save, 60; 364 ms, and a round trip to the gateway: 85 ms. On idle machines 12. | 2.1 | Waiting for cores. The 33 servers that the leader found slow were on 13 machines whose hosts took 1.2 cores, against 0.5 elsewhere. |
| A tab's delivery | 198; 954 ms | The same | 2.3 | |
| Removal of a paused server | 0.46 and 0.67 s | The noise: a round trip's p99.9 was 346 ms | | The threshold had risen to the noise |
| Removal of a crashed server | 0.39 s | A refusal, a proposal, a Raft round and a push: 2.5 round trips, 60 ms | 6 | Its last peer noticed after 0.39 s, and its first after 0.11 |
| Longest tab's save in a pause, a crash, a slow disk, a lost machine | 2.4 and 4.1, 6.0, 4.5, 3.1 s | The bare save's longest was 1.5 s | | No different from a minute without a fault |
| **A zone paused for 8 s** | **2% of the tabs' saves completed in it. The longest took 90 s.** | 1.6 s to push 16,080 changes to every server | **56** | [The leader was flooded, and lost 18 elections](zone-loss.md) |

The servers committed the offered 180,000 appends/s. The tabs had no error, and 17,187 documents were read back intact. After the collapse, three tabs lacked a presence value at the end. **The Java generators reported nothing**, neither latencies nor checks, because their read-back timed out in the collapse.

| Time of a server's machine | Share |
|---|--:|
| The tunnel | 35% |
| Gemlog, computing | 15% |
| Gemlog, compiling, three minutes after its start | 7% |
| Gemlog, sending and receiving | 4% |
| Gemlog, polling, waking threads and the rest of the kernel | 6% |
| Gemlog, submitting writes to the disk | 1% |
| Taken by the host | 14% |
| Idle, with a write outstanding | 5% |
| Idle | 12% |

| Thread | Running | Waiting for a core | Waiting for input |
|---|--:|--:|--:|
| A server's event loop | 20% | **48%** | 32% |
| Its gateway | 9% | 32% | 59% |
| Its write-ahead log | 2% | 13% | 85%, with the disk |
| The leader's event loop | 65% | 8% | 27%, of which 14 in collections |

**The machines were busy, and mostly with packets.** Each sent 22,000 a second, or 16 for each append, which with their receipt cost the tunnel 65 µs each and Gemlog 8. A server took 0.44 cores, and its collections 0.6% of the time, with pauses of 24 ms in the median and 97 at p99. Failure detection, with its clock readings and name lookups, took about a third of the event loop's time. The leader suspended a server that had no injected fault every 3 s, and 20% of the shards had a witness in place of a member.

### After them: `19114a57`

These were other machines, and worse ones: the bare save took twice as long, and four times at p99. **The run therefore shows no gain without a fault, and cannot exclude a loss.** The first placement came too late for the Java generators, so the same load was measured 8 minutes after the start, and 2 minutes after a zone's pause. That pause had a third of the load, since two zones cannot carry all of it on these machines.

| Phase | Typical; slowest 1%. Or half; 90%; last | Limit | Ratio | Why the last were last |
|---|---|---|--:|---|
| Servers are registered | 3.4; 3.7; 8.5 s | The JVM listens after 2.3; 3.1; 7.9 s | 1.1 | One slow machine had three of the last four |
| **Shards are placed** | **48 s** | 10 s | 5 | Inferred: the placement waits until no server is slow, and the leader found several slow |
| A round trip; a sync | | 49; 617 ms. 2.2; 60 ms. | | The tunnel waits for a core |
| A commit, at the primary | About 90; 600 ms | 51 ms | 1.8 | |
| A Java client's save | 165; 1,417 ms. The longest took 9.6 s. | The bare save: 120; 1,569 ms. Its longest took 5.3 s. | 1.4 | Waiting for cores. Hosts took 0.5 cores in the median, and up to 2.9. |
| Its read; its delivery | 198; 1,925 ms. 165; 1,950 ms. | | | |
| A tab's save | 309; 2,040 ms | 169 ms | 1.8 | |
| A tab's delivery | 332; 2,015 ms | The same | 2.0 | |
| Longest Java save in a pause, a crash, a paused machine | 8.8, 5.9, 10 s | 5.3 s | | No different from the time without a fault |
| A Java client's save, at a third of the load | 39; 315 ms. The longest took 1.5 s. | 31; 1,038 ms | 1.3 | |
| Last proposal after a pause and a paused machine, at that load | 0.51 and 0.61 s | `failure-timeout`, 0.4 s | 1.5 | Neither was suspended, so the members waited for the timeout |
| **Saves during a zone's pause of 8 s, at that load** | **1.1; 3.3 s; all of the pause** | 1.6 s for the last | 5 | The servers' loops waited for a core for 55% of the time. There were two elections. |
| **The same after its return** | **0.3; 2.1; 33 s** | | **20** | Not found. |

No answer was wrong at either load, and 225,000 logs were read back. At the full load, **1.3% of the Java clients' operations failed in the 50 s without a fault**: 420,768, of which 89,000 were rejected appends. Most sampled errors name an overloaded shard. The tabs had none. During the zone's pause, 82% of the Java saves and 62% of the tabs' completed, against 2% before, at three times the load. The cluster recovered by itself, with 23 errors.

| Time of a server's machine | Share |
|---|--:|
| The tunnel | 36% |
| Gemlog, computing | 17% |
| Gemlog, compiling | 2% |
| Gemlog, sending and receiving | 5% |
| Gemlog, polling, waking threads and the rest of the kernel | 6% |
| Gemlog, submitting writes to the disk | 1% |
| Taken by the host | 17% |
| Idle, with a write outstanding | 4% |
| Idle | 12% |

A server's event loop ran for 23% of the time and waited for a core for 50%. The leader's ran for 63%, as before: its verdicts fell from 42% of that to 15%, and its collections from 14% of the time to 2%, but sending rose to 28%. It suspended a server without an injected fault every 5.5 s, and 23% of the shards were degraded at the end. Besides the zone's, one election occurred under 100,000 tabs, and one in the overload below.

### Raising the load

| Servers | Load | Result |
|---|---|---|
| 402, `19114a57` | 400,000 appends/s without reads, and 250,000 tabs | Not carried. The machines had 3% of their time idle, and the bare save took 864 ms in the median. The 57 Java generators that reported had saves of 2.2; 9.8 s, 2.4 million errors and no wrong answer. The tabs' generators had not finished when the run ended. |
| 48, `451a579e` | The density of 420,000 appends/s and 400,000 tabs on 400 servers | No error. Java saves took 91; 393 ms, and the tabs' 166; 819. One of ten Java generators missed its start. |
| 48, `451a579e` | The density of 1 million appends/s and 1 million tabs | Not carried, by the servers or by the generators. Java saves took 541 ms; 8.7 s, with 272,429 errors, and the tabs' 3; 42 s. Gateways refused presence at half of `http-buffer-size`, so 5,740 tabs ended without their room's latest values. No entry was wrong. |

### What stood in the way

1. **Packets.** The tunnel takes more of a machine than Gemlog, so these machines cannot show the target's load. Gemlog's part is their number: 16 to 20 for each append with its reads, since traffic between 400 servers and 470 clients hardly batches.
2. **Failure detection grows with noise.** Late peers are probed four times as often, and witnesses add peers. A machine sent 2,900 heartbeats a second, where ten peers a server need 300, and 5,400 after the zone's pause. That work makes more peers late.
3. **Every server and gateway receives every change of the view.** A zone is 6.5 million changes, and 1.6 s at the leader's pace.
4. **Presence on a gateway** holds the states of every room that one of its tabs is in. Among 400 gateways, few tabs share a room, so that memory grows with tabs times their rooms' sizes.
