# An ahead-of-time cache, and less inlining

## Problem

C2 compiles a branch that has never run as a trap. A failover is the first execution of many such branches, so it discards compiled hot paths just when a backlog waits: see [the measured failover](measured-failover.md). A new server also spends 16 to 18 s of CPU time in C2, and its loop is slow meanwhile.

One accident showed that training helps. In three crashes under `gemline`, the victim had been suspended by mistake shortly before, and had no primaries. With those branches trained, the longest save was 78, 86 and 87 ms. Most of the 12 to 18 remaining traps of a survivor were in the handling of a closed socket, which a suspension does not run.

## Method

Latencies on a shared machine were useless, so the options were compared by CPU time and counts. Each server of **one** cluster got different options, which gives all the same load and the same neighbors. The load was `gemline` with 20,000 logs and a Zipf exponent of 0.3, on four unpinned servers. Each table is one run, and the servers' shares of the load differ by some percent.

## Inlining

At 24,000 appends/s, for 70 s. The loop's user time is that of the last 40 s, over its system time, which cancels the differences in load.

| Options | C2, s | Loop's user time, relative |
|---|--:|--:|
| The JVM's defaults | 18.0 | 1.00 |
| **`InlineSmallCode=1000`** | 12.7 | 1.03 |
| That and `FreqInlineSize=100` | 9.3 | 1.14 |
| Both, and no traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 8.0 | 1.30 |

At 10,000 appends/s, where the defaults took 17.5 s, still less inlining (50, 500 and nine levels) took 5.3 s and cost the loop 14%. Disabling type speculation and several loop optimizations changed nothing: 16.7 s. `FreqInlineSize=100` looked free at that rate, and only the higher rate showed its cost.

## The cache

JDK 25 can store linked classes, lambdas and method profiles from a training run. At 16,000 appends/s, with a cache from one survivor of a crash, and a crash of the fourth server after 50 s:

| | Defaults | Cache | Cache and `InlineSmallCode=1000` |
|---|--:|--:|--:|
| C2 in 50 s, s | 16.2 | 9.1 | 7.7 |
| C2 after the first 10 s, s | 6.8 | 2.0 | 1.5 |
| Loop's user time in the first 10 s, s | 3.3, 3.6 | 2.9 | 2.2 |
| Loop's user time in the last 20 s, s | 5.8 | 5.8 | 5.5 |
| Deoptimizations of C2 code in the 3 s after the crash | 85 | 45 | 7 |
| Resident size before the load, MiB | 172 | 171 | 173 |

With the cache of `gemlog cluster train` and a trace, 11 to 14 distinct traps remained in each survivor, a few of them in the trace itself.

| Option | Verdict |
|---|---|
| No traps | Costs the loop about a seventh of its user time, always |
| A cluster inside each starting process | Not built. Every start would pay tens of CPU seconds, and keep the memory. |
| Handoffs as drills | Not built. They delay real saves, and run neither a closed socket nor a witness. |
| A cache in the distribution | Impossible: it belongs to one build of the JDK |
| Training at a node's first start | Would add a minute to the outage of an upgrade, and seven processes to a machine in service |
| **Training as a step of the installation** | Chosen. It took 47 s and 270 CPU seconds. |

The recorded server returns after a crash, and then survives a crash and a pause, under `gemline` and `tabs`. The controllers' leader is recorded too; that cache was not measured.

## What failed

- **The gain in latency is not measured.** A comparison of four variants on a quiet machine lost 7 of 12 runs to its own timeout. Healthy servers were suspended every 6 to 11 s, probably for their collections, so the cluster did not settle. The one run with a cache had 1 to 6 traps in a survivor against 10 to 18, a crash of 231 ms and a return of 284 ms. Without it, the one crash with takeovers took 452 ms, and returns took 465, 773 and 4,256 ms, partly on a contended host.
- Training on two cores of an overloaded machine ended with a timeout. The container image is therefore built without it.
- **A cache from another processor crashed servers.** Trained on an Intel machine with AVX-512 and copied to AMD machines without it, as a container image would be, it ended 31 server processes of a cluster of 48 with SIGILL in an adapter, most of them after a minute. JDK 25.0.3 stores 672 adapters as machine code, and does not compare the processors. Nodes now run with `-XX:-AOTAdapterCaching`, which also makes them ignore that code in an existing cache.

## What remains

- The Java client runs in its application's JVM, where a failover hit 12 to 26 traps, many of them in Netty and the JDK.
- With the cache, the decision still took 28 ms and the first write was answered after 110 ms. Failover code starts in the interpreter, and is compiled only when it has run.
