# A concurrent collector

**Problem.** G1's young pauses took 20 to 120 ms under load. They suspended healthy servers, and then raised the threshold of silence to 80 ms or more for real faults. A server's live objects are only about 20 MB beside its large arrays, so concurrent marking should be cheap.

**Method.** `bench failure pause gemline` with 300,000 logs, six servers of two cores and [drills](failover-drills.md), on an idle VM with 32 AMD EPYC vCPUs. One run each, alternating. Shenandoah used the `compact` heuristics with a cycle after each fifth of the heap, which keeps an idle server at 142 MB against G1's 155. Times are in ms.

| Load | Collector | Longest pause after the first 10 s | Save p99 before the fault | Suspended after | Longest save |
|---|---|--:|--:|--:|--:|
| 150,000/s, one subscriber, no reads | G1 | 23 | 7 | 105 | 169 |
| | Shenandoah | 8 | 8 | 43 | 125 |
| 100,000/s | G1 | 39 | 19 | 62 | 134 |
| | Shenandoah | 6 | 58 | 57 | 595, and failed saves |
| 150,000/s | G1 | 120 | 44 | 213 | 940, and failed saves |
| | Shenandoah | 7 | 3,293 | 74 | 4,826, and failed saves |

An earlier round on four servers, two clusters side by side, also tried ZGC and generational Shenandoah with fixed heaps. Their p99 before the fault was 21 and 34, and 95 and 31, at 60,000 and 90,000/s; G1 had 25 and 59. After the fault, reads lagged by 5 to 11 s with every concurrent collector at 60,000/s, and by 1 s with G1. A further round was void, because its host withheld 190 to 480 s of CPU time from each run.

**Decision: G1 stays.** The pauses disappear as hoped, but a server of two cores has no capacity to pay for that. I did not separate the barriers' cost on the loop from the cycles on the second core. The commit "Collect a server's garbage concurrently" has the options, and the next one removes them. They may suit servers with spare cores. Oracle's JDKs lack Shenandoah, so a second set of options would have stayed anyway.

What was needed was less than short pauses: [to know which silences are pauses](announced-pauses.md).
