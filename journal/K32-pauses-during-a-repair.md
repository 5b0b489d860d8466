# K32: pauses when a repair starts beside a busy log

**Open.** Found by the project's benchmarks. No fix was attempted.

The [earlier reproduction](subscriber-lag.md#reproduction), with four servers, the controllers and the generator unpinned on the same cores of a busy machine, one run each:

| Cores | Appends/s | Loop pauses over 200 ms after the fault | Longest save during the repair | Longest read | Longest delivery |
|---|---|---|---|---|---|
| 4 | 10,000 | 0 | 418 ms | 1.4 s | 676 ms |
| 2 | 6,000 | One, of 245 ms | 418 ms | 7.1 s | 1.5 s |

Neither run had a failed save, a wrong answer or a removal of a healthy server. The second had twelve similar pauses while it started and loaded its data, so they do not need a repair.

The long read appears once CPU is short. Its cause is still unknown: the read threads' priority was [ruled out](hot-path.md#suspected-regressions-of-the-second-pass). It has no test, since the simulator's computation takes no time and no test asserts a speed. 400 servers remain untested.
