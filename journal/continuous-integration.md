# Intermittent failures and the duration of CI

## Problem

Two tests failed in CI by chance, and `.ci/run` took 15 minutes.

## Method

The tests of real processes ran in loops, five to seven at once on eight cores, which made them two to five times slower. The newest tests ran most often. All of them were also read for assumptions about time.

| Test | Cause | Change |
|---|---|---|
| The first page of the change feed | A poll with changes returns after 500 ms, with `upToDate` false. A cold server took 618 ms. Short pauses of one server reproduced it in 1 of 12 polls, with the right numbers. | The test follows the cursor, as the manual asks |
| The timeline of a takeover | The report had no takeover. Stalls suspend healthy servers, the chosen one too, which then leads no shard. | Thresholds of seconds for this test |
| The same test, on two cores | Its steps were out of order. The reads of 200 appends/s start drills, which continue up to the fault. | No drills in this test |
| `bench tabs` over TLS | No delivery completed in 6 s | A run without a sample is repeated for longer; each must be free of violations |
| `gemlog demo` | The editors' backlog grew, and the client shed load. A user with a slow machine would have seen "verification failed". | An editor has at most 16 incomplete edits, instead of 256 |
| Tests that select members (by reading) | The stall-tolerant options predated suspensions and drills | They prevent both, and four more classes use them |
| The expected failure for a slow uplink | At 40 kB/s, four seeds raised the p99 by 10% to 32%, against a limit of 25% | 30 kB/s raises it by 56% to 70%. At 20 kB/s the outcome depends on the seed again, and 10 kB/s passes. |

ESLint's pattern named a directory that no longer existed, so it had checked nothing.

## The order of the steps

The simulator's 2,000 seeds took all cores while the tests of real processes ran. The simulations now have a Maven process of their own at `nice 19`, as do lint and the model. Only the build precedes the other steps.

One run on 32 cores, beside other load, took 740 s instead of 932 s, with at most 47 GiB of anonymous memory. The simulations ended last, after 710 s. The web tests took 404 s, and the other tests of Maven 524 s.

The seeds take 3.5 CPU seconds each, with a flat profile, and so about half of the run's CPU time. The tests of `tools/cli` take 3,000 CPU seconds, of which each start of a server takes three to four. That alone is over six minutes of eight cores, so the aim of ten minutes for `./mvnw verify` there was not pursued further.

## Near the limit again

CI had grown to 13 to 15 minutes, and the simulations ended last, after about 800 s. Their profile is flat: the largest item is the queue of events, at 8%. The table has the CPU seconds of seeds 16 to 39 and their collections, after a warm-up, in three JVMs that ran side by side on a busy machine. All have the same trace hashes.

| Version | CPU seconds |
|---|--:|
| Before | 61.9 |
| Huge pages and compact object headers | 56.2 |
| Also `EventQueue`, one search of the configurations for each log in `HolderAudit`, and a test of one byte before a tag | 51.6 |

Two other runs gave 7% and 17% for the options. A first comparison showed no gain for the queue, because only that JVM had the profiler.

That is about 4,300 CPU seconds for the seeds, or 135 s of 32 cores, so the schedule matters more. The scenarios take another 1,100 s, but had five threads beside the seeds' 32, at the same priority. While the other steps leave half of the cores, each of those threads gets 0.4 cores, and the scenarios need over 500 s. This is a calculation: no run of the whole CI was traced.

- The scenarios are now a step of their own, with eight JVMs at `nice 13`. The seeds take what is left, at `nice 19`.
- A core takes one seed at a time. A parallel stream gave it 16, so the last ranges ended on an idle machine.
- Maven compiled all modules again in each copy of the tree, since their paths had changed. Without that, the step begins after 8 s instead of 34.

The first whole run then still took 919 s, beside other builds and tests on the same machine. The scenarios ended after 406 s, the other steps after up to 764 s, and the seeds after 869 s. So the schedule was not the whole cause: the seeds get little CPU time until the other steps end. Each step now prints its CPU time, and the seeds' JVM starts with its whole heap.

A pause target of 5 s with eight collector threads changed nothing for 32 parallel seeds (41 and 43 CPU seconds of collections), nor did the parallel collector for three (58.6 and 58.4 s in all).

## An audit between a split and its storage

`ReplicaAudit` directly follows `admin accept-loss`, which permits the shard's split. If the controllers decided one just then, the audit would open a child that the members had not stored, and report a loss. No seed is known to have done so. Waiting for convergence would not exclude it, and would let a member catch up unnoticed. The audit now reads the parent for a split of the last 2 s; `UnstoredSplitScenarioTest` shows the state.

## Two cores

`./mvnw verify` of `8f88f5e8` ran on two cores that other builds shared, and took 95 minutes. One test failed: `SalvageAcceptanceTest` waited for exactly 80 blocked shards until its timeout. That count needs an even placement of the primaries, which the test did not await. It now does, but we did not confirm that this was the cause.

## Half of the seeds

The limit for a run is 15 minutes, and three runs took 785 to 1,033 s before the restored fault tests were added. The machine is saturated throughout, so no order of the steps helps. The 2,000 seeds took 5,700 s of CPU time, and ended 160 s after the other tests. The compilers of the short-lived nodes take about a quarter of the machine, but other options would not test the defaults. CI now runs seeds 0 to 999. No seed was failing, and a change of the protocol still needs new ones by hand.

## What failed

- **The parallel collector for the simulations.** Each JVM grew towards a quarter of the machine's memory, and several exhausted it.
- **A heap of 3 GiB.** The parallel seeds spent a fifth of their time in collections, and `CrashLoopScenarioTest` ran out of memory: closed connections to a machine without power kept every ended server reachable. Without that leak it needs 0.5 GB instead of 4.5.

## A lag that drained before its measurement

`LoadGeneratorTest.timesAppendsFromTheirDueTimeWhileThePacerIsHeldBack` once saw a pacer lag of 78 ms instead of over 180. It released the backlog and then began a measurement, which discards what was recorded before. On a busy machine the backlog can drain between the two. The test now reads all lags since the start of the load, with the same limits.
