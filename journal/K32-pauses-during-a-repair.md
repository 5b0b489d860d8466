# K32: pauses when a repair starts beside a busy log

**Open.** Found by the project's benchmarks.

The [earlier reproduction](subscriber-lag.md#reproduction), with four servers, the controllers and the generator unpinned on the same cores of a busy machine, one run each:

| Cores | Appends/s | Loop pauses over 200 ms after the fault | Longest save during the repair | Longest read | Longest delivery |
|---|---|---|---|---|---|
| 4 | 10,000 | 0 | 418 ms | 1.4 s | 676 ms |
| 2 | 6,000 | One, of 245 ms | 418 ms | 7.1 s | 1.5 s |

Neither run had a failed save, a wrong answer or a removal of a healthy server. The second had twelve similar pauses while it started and loaded its data, so they do not need a repair.

The long read appears once CPU is short. Two more runs on two cores had longest reads of 7.5 and 4.1 s. In the second, the kernel's scheduler statistics showed that the read threads together ran on 0.17 to 0.35 cores during the repair, while three to five of them waited for a core. Reads of history therefore probably queue for those threads, until the client's overload limit refuses them. A higher priority [made no difference](hot-path.md#suspected-regressions-of-the-second-pass), and no other fix was attempted. 400 servers remain untested.

`ReadOverloadScenarioTest.readsDoNotQueueWhileTheReadThreadsLackCpuTime` gives the read threads that share of the time, without a repair, and is expected to fail.
