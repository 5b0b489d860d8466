# A restarted server counted as slow long after its start

- **Found by** an independent tester of histories (a model), at a load average of 150 to 230: `slow:cpu` lasted for up to a minute, and the server got no replicas meanwhile.
- **Cause,** as far as the simulator shows it: a verdict ends after 10 s without an overdue probe, or when 3 s of overdue time have decayed, which takes 30 s and more. On a crowded machine, every server pauses now and then, and each pause restarted the 10 s.
- **Fix:** Overdue time sets that count back by 15 times its length, instead of to zero. The count therefore advances only below a sixteenth of overdue time, at which nothing accumulates either.
- **Result:** One of four servers is starved for 6 s after a restart, and all pause for 50 to 150 ms. The table has the seconds from the end of the starvation to that of the verdict, in the simulator.

| Mean time between pauses | Before | After |
|---|---|---|
| 4 s | 11, 12, 25, 29 | 11, 11, 12, 17 |
| 1.5 s | 17, 19, and twice no verdict | 15, 19, and twice no verdict |

- **Test:** `NoisyClusterScenarioTest.occasionalPausesDoNotProlongTheSlownessOfAStartingServer` fails without the fix.
- **Not tested:** The tester's guess that the compiler starves at nice 10, and the fix on real processes. So a start may still be slow for longer than these 6 s.

## A cluster that is not healthy 15 s after a restart

Another tester saw that under load. Four real servers, three controllers and a load far above their capacity shared five cores, and saves took up to 24 s. After a kill and after a SIGTERM, three members took 27 and 30 s. Nobody was found slow or suspended. The first start alone took 9 s. The rest is probably the [throttle](transfer-pacing.md), which gives a repair a sixteenth of its rate while clients wait. Nothing was changed.
