# Where the time goes

The main job at full size: 402 servers, 16,080 shards and 2 million logs, under `fleet` at 150,000 appends/s and 2 million reads/s from 64 Java clients, beside 100,000 browser tabs with 30,000 edits/s.

## Method

There were 134 virtual machines of 4 AMD EPYC cores with three servers each, in three zones, three for the controllers and 64 for the generators. Their hosts are shared, and their speeds differ by up to a factor of two. Every packet passes through a tunnel on the machine's own cores. Settings were the defaults, with `-XX:MaxRAM` of 3.6 GiB, a log of collections and the caches of `cluster train`. The load rose 60 s after a cold start, and was measured from 130 s. Each figure is one run.

| Measure | Source |
|---|---|
| The limit | A C program on the same machines, during the same seconds. Its *bare save* sends 280 bytes to a machine, which forwards them to two others. All three write 4 KiB with `O_DIRECT` and `O_DSYNC`, and it acknowledges. It also times round trips and syncs. |
| Shares of a machine | `/proc/stat` and each process's CPU time, every 10 s. The tunnel is what remains of the busy time, with the interrupts and the probes. |
| A thread's wait for a core | `/proc/PID/task/*/schedstat`. It includes the time that a host takes to wake an idle virtual core. |
| Shares of Gemlog's CPU time | async-profiler with kernel stacks, on six servers and the controllers, for 25 s |
| Parts of a save | The servers' histograms of commits and of HTTP writes, interpolated within buckets that double |

## Before the fixes: `451a579e`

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
