# Planned changes

## Problem

A drain, a rolling restart and adding servers delayed saves by 300 to 700 ms, against a target of 100 ms. Unless stated, figures are the longest save of one run of `gemlog bench failure`, on 8-vCPU VMs that held six servers, three controllers and the generator. The VMs differ by 2x or more, and single runs by 50%.

## Where the time went

The guess was a slow step in the protocol: a controller round trip while writes are blocked, or a client's backoff. It was wrong. In the simulator, where code takes no time, no save of a drain or a rolling restart takes 20 ms; `PlannedChangeScenarioTest` keeps it so.

`slow-saves.log`, merged with the nodes' logs and samples of each thread's run-queue time, showed that *all* saves were slow for a second. The machine was 70% busy before the drain. Then:

- 250 proposals in a second were each pushed to 64 clients twice.
- Each server loaded or linked 35 to 80 classes.
- Branches that C2 had left out as never taken deoptimized the hot path of every JVM, from Netty's event decoding to `ShardRecord.readFrom`. The compilers took 3.5 of the 8 cores, and event loops waited twice as long as they ran.

With `-XX:TieredStopAtLevel=1`, which never deoptimizes, a drain cost 131, 265 and 193 ms against 383, 1,679 and 504 ms, and a crash 103 and 81 ms against 163 and 344 ms.

## What helped

| Change | Before | After |
|---|---|---|
| `Throttle`, pushing only changes of primary to clients, holding redirects, and 100 ms between refused dials. They were measured together. | `drain`: 383, 504, 1,679 | 214, 160, 224 |
| Pre-touching the generator's heap. Its threads had waited 200 ms for ZGC on an idle machine, so this corrected the measurement. Other commits came in between. | `add-servers`: 733 to 803 | 164 to 216, and 655 |
| C2 at nice 10 (same six VMs) | `add-servers`: 164, 176, 197, 204, 216, 655 | 211, 143, 139, 131, 146, 268 |
| `GracefulShutdown`: hand off, and leave before stopping | `rolling-restart`: 196, 226, 97 | 71, 219 |
| Half as many planned steps, charged at the primary too, and clients connect to a server when it joins | `add-servers`: 139, 173, 215 | 93, 133, 140, 165, 230 |
| The same | `rolling-restart`: 71, 219 | 84, 101, 105 |

Before `GracefulShutdown`, the first stop of a rolling restart cost 195 ms and the later ones 66 to 98 ms: it was a failover in code that had never run. The 219 ms was one handoff to a server that had just restarted, probably while it accepted all 64 clients at once.

The throttle has one signal, the mean commit latency per 100 ms, because a commit waits for every resource that a copy can exhaust. It also replaced a planned probation for learners: a server whose code is cold slows its first shards, and gets further ones slowly. At 100,000 appends/s, the return of a crashed server delayed saves by 449 ms with the throttle alone, and by 131 ms with the pre-touched generator and the lower compiler priority too.

## What did not help

`add-servers` on the same six VMs as the row for nice 10 above:

| Variant | Longest saves | |
|---|---|---|
| C2 at nice 19 | 120, 188, 159, 166, 227, 237 | No better than 10 |
| C2 under `SCHED_IDLE` | 217, 98, 116, 352, 174, 644 | Best on fast VMs, and starves the compiler on slow ones |
| Nice 10, and a slice of 0.2 ms for the servers' loops | 207, 191, 243, 264, 225, 294 | The baseline p99 doubled too |
| Nice 10, and uncommon traps disabled | 184, 146, 127, 151, 141, 366 | No gain |

A slice of 100 ms for C2, so that any waking thread preempts it, changed nothing for `crash` (105 to 253 ms against 125 to 210 ms). Lowering only C2, through `setpriority`, was no different from lowering both compilers with a JVM option, so that class was removed.

At 140,000 appends/s, disabling uncommon traps in the servers (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) did shorten a crash: 154 to 262 ms against 201 to 434 ms, in six alternating runs each. It was rejected because the steady p99 at 150,000/s was 32 to 358 ms against 31 and 42 ms, and the return of the server was slower in five of the six pairs. Less inlining (730 to 1,319 ms) and compilers at normal priority (770 to 1,120 ms) did not shorten a pause at that rate (668 to 923 ms).

## Open

With one server per machine, a rolling restart cost 40 ms and a crash 58 to 73 ms. What remains on one machine is first execution and recompilation in many JVMs that share its cores. An ahead-of-time cache, or a rehearsal of a failover at startup, would remove the linking but not the deoptimization in Netty or in the application's JVM. Neither was built.
