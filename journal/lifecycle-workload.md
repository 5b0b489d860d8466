# A model-checked workload of a log's lifecycle

## Problem

Forks, snapshots, retention, fences and quotas each had tests, and 0.3.0 failed when they met: a fork of a recreated log, a delete after many forks, a refused write during a copy. `testing/web/lifecycle/` draws all of them in any order, and compares every answer and its effect with a model.

## Choices

| Question | Answer |
|---|---|
| Simulator or real processes | Real processes. The delete that became a trim needs the links that only the HTTP route writes, and the same test can run an earlier release unchanged. The price is that a seed does not fix timing. |
| Concurrency | One operation at a time per seed, and 16 seeds at once. The model is then exact, and needs no search for a linearization. The two overlaps are those with a known result: a fork with writes that are refused in every state, and a fork with a fence. |
| Unknown outcomes | The test fences the name, so that the request can no longer take effect, and reads which of the allowed states it has. An absent name whose used numbers no read shows is not written again. |
| Retention | Any part of the allowed trim may have happened at a read, and the test waits for the rest. No assertion has an upper bound on time, except a timeout of 180 s for a hang. |
| Quotas | One write at a time runs under a quota that every server has confirmed. `maxLogs=0` must refuse a new log. A limit of bytes is approximate, so it may or may not refuse. |
| Backups | The workload continues on the restored cluster. Reads alone would miss what they do not show: the numbers and epochs of deleted names, and whether a log is trimmed. |
| Length | A fixed number of operations per fault, not a duration, so a slow machine checks as much as a fast one. |

The model follows the manual, but is not independent of the code: its author, a model, read the servers' rules for snapshots and forks to settle what the manual leaves open. Where several refusals apply, it accepts any.

## Results on 92e86470

`TESTED_COMMAND=DIR/bin/gemlog LIFECYCLE_RUNS=3 testing/web/run lifecycle/` runs seeds 1 to 48. A seed stops at its first violation, and 38 had one. All three runs ended at the first export, so they had at most 100 operations a seed.

| Bug | Seeds | What the test saw |
|---|---|---|
| The fork of a recreated log looks trimmed (L3) | 6 | Delete, create, fork, and two snapshots of the fork. The first stayed, as if it were the only copy of trimmed entries. |
| A delete only trims (L4) | 4, 11, 17, 26, 34, 35, 37, 40, 44, 45 | After a `DELETE` with 204, the log exists. In seed 11, two of its six forks had long names. |
| The same, with a snapshot | 14, 19, 27, 29, 30, 38, 46 | A listed snapshot gets 404. In each run, `backup export` then failed on such a log. |
| A refused write destroys a fork (L5) | 31 | Three writes got 404 during a fork to an unused name, which then got `name-used`. |
| A time among trimmed entries yields a later position (L8) | 7, 10, 21, 36, 48 | Position 4 instead of 2 in seed 7. |
| A fence discards an unfinished fork | 1, 2, 5, 24 | The repeated fork gets `name-used`, or the name's next log a wrong `Gemlog-Created-After`. |
| Not traced to one bug | 9, 13, 16, 22, 25, 28, 33, 39, 41, 47 | Nine forks got 410 for a missing snapshot, and one log kept a snapshot too many. Both follow from L3, and the first also from a version that marked its log as snapshotted. |

CI's seeds, 1 to 16, thus show L3, L4 and L8. L5 needs a refused write within a copy of a few milliseconds, and first showed in seed 31.

## What went wrong

- The first version counted a refused connection as the answer to a write. A third of the writes during a crash then tested nothing, so the client now takes the next server.
- It also repeated every failed change of a quota. A malformed query thus looked like a hang. Only the expected results are repeated now.
