# A fair comparison with BookKeeper

## Problem

The comparison showed Gemlog five times faster than BookKeeper on a pause: 430 against 2,268 ms. It flattered Gemlog in four ways.

- BookKeeper ran only with an acknowledgment quorum of 3. With a quorum of 2, it need not wait for a paused bookie.
- Faults came after 5 to 10 s of warm-up at 10,000 appends/s, and a bookie on two cores needs over 25 s.
- The spare bookie was idle until the fault, so it took the full load with cold code.
- Faults ran only at 10,000 appends/s.

It was also unequal in the work done: BookKeeper restored three copies, while Gemlog had no fourth server and continued with two.

## Decision

Fault runs give every system four servers, all loaded, and 30 s of warm-up at the highest fault rate. Faults run at 10,000 and 50,000 appends/s. BookKeeper has three configurations, because its wait depends on how many copies it keeps: quorum 3, quorum 2, and quorum 2 with `delayEnsembleChange`, which does not replace a bookie while the other two answer. A temporary counter confirmed the difference: after a crash at 50,000/s, 8,675 of 15,000 ledgers had changed their ensemble without that setting, and none with it.

## Measurements

BookKeeper 4.18.2 on an otherwise idle VM with 32 AMD EPYC vCPUs; 2 cores and a 4 GiB heap per bookie; sync 0.12 to 0.19 ms, round trip 0.10 to 0.14 ms. No completed run had a failed save or a violation; the ledgers are not read back.

```sh
benchmarks/comparison/compare --systems bookkeeper-quorum-2 --phases faults
benchmarks/comparison/compare --systems bookkeeper-quorum-2 --phases latency,search
benchmarks/comparison/compare --systems bookkeeper-no-replacement --phases faults --fault-rates 50000
```

| Longest save, ms | Rate | Crash | Pause | Before the fault |
|---|---|---|---|---|
| Quorum 2 | 10,000/s | 91, 47 | 21, 327 | 5 to 20 |
| Quorum 2 | 50,000/s | 250, 243 | 1,486, 95 | 5 to 9 |
| Quorum 2, no replacement | 50,000/s | 36, 58, 47* | 33, 29, 30* | 6 to 25 |

The first command has only two results. Its third run was stopped after 260 s, where the others took about 200, and its output was lost. See [Failures](#failures-and-wrong-guesses).

| Quorum 2, three bookies | Runs |
|---|---|
| p50 at 1,000/s, ms | 0.69, 0.71, 0.72* |
| p99 at 1,000/s, ms | 15.8, 11.8, 14.8* |
| Rate at p99 <= 10 ms | 100,000, 119,000, 109,000* |
| Peak | 204,000, 200,000, 165,000* |

\* The VM waited 97 s for its CPUs, against 1,763 s of CPU time.

## Failures and wrong guesses

- **We expected the best peer to take 260 to 550 ms on a pause**, and 520 to 620 ms on a crash, from an earlier trial of quorum 2. Without replacement it takes 30 and 47 ms. Most of the wait is therefore the price of the replacement, a ZooKeeper write for each ledger, and not of the fault. A write-all system must detect a pause before it continues, so Gemlog cannot be five times faster than that configuration. It differs in acknowledging three copies where that one writes two, and in failing over the writer: BookKeeper's is the client, which these faults never touch.
- That trial also found only 9,000 to 35,000/s at a p99 of 10 ms, which these runs did not reproduce. The warm-up, the fourth server and the removal of a stack trace from the client's log changed together, so the effect of each is not known.
- The p99 at 1,000/s is far above the 1.1 to 3.6 ms of earlier runs, and above the 1.8 to 2.2 ms of the next step, at 25,000/s. The measurement at 1,000/s begins 1 s after the warm-up at 100,000/s, so it may include the warm-up's background work. The cause was not established; do not read it as BookKeeper's best.
- **With quorum 2, appends can remain pending indefinitely.** On an overloaded machine, a pause run at 50,000/s waited for appends long after the 1 s timeout, with every worker thread of the client idle. [BookKeeper issue 4261](https://github.com/apache/bookkeeper/issues/4261) reports a similar hang after a repeated ensemble change. The stopped run above probably had the same cause, since it used less CPU time than a complete one. The driver now closes a ledger whose append has been pending for 60 to 120 s, which counts its appends as failed.
- On that overloaded machine, the 1 s add timeout also failed 93,624 saves in a crash run, for lack of bookies that had not timed out. Fault runs need a quiet machine.
