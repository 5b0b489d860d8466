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

`TESTED_COMMAND=DIR/bin/gemlog testing/web/run lifecycle/` runs CI's seeds, 1 to 16. A seed stops at its first violation, and 15 had one. The run ended at the first export, after at most 80 operations a seed.

| Bug | Seeds | What the test saw |
|---|---|---|
| The fork of a recreated log looks trimmed (L3) | 8 | Delete, create, snapshot and fork. A fork of that fork got 410, although nothing of it was trimmed. |
| A delete only trims (L4) | 10 | After a `DELETE` with 204, the log existed, and listed a snapshot that got 404. `backup export` then failed on it. |
| A refused write destroys a fork (L5) | 1, 6, 7, 11 | Writes were refused during a fork, which then got `name-used`. |
| A time among trimmed entries yields a later position (L8) | 4, 13, 14, 15 | Position 5 instead of 1 in seed 15. |
| A fence or a refused write discards an unfinished fork | 12, 16 | The repeated fork got `name-used`. |
| Not traced to one bug | 2, 5, 9 | A fork got 410 for a missing snapshot. That follows from L3, and also from a version that marked its log as snapshotted. |

Races make the list vary. With 25 operations a phase instead of 20, L3 showed in seed 8, L4 in 1, 7, 10, 14 and 16, L5 in 2 and 11, and L8 in 4 and 15.

## Results after the fixes

400 further seeds ran in 28 runs, on three commits. Three seeds failed, each for an error of the model that is listed below, and the runs of 4033 and 5007 passed once it was corrected. A run took 80 to 138 s on a busy machine, with two or three at once on at most eight cores. CI's seeds passed three times on two cores of that machine, in 129 to 145 s.

## What went wrong

- The first version showed L5 in one of 48 seeds, and in none of CI's. A source rarely had enough bytes for a copy of several writes, so the operation now appends them first.
- It also missed a bug of the fixes. A trim of a log with many fork links left its start `unknown`, and a later fork lacked the trimmed content without an error. That was found by reading, and confirmed with a script. The forks had pushed their source out of the five names in use, so nothing wrote to it again. The workload now does, and compares `Gemlog-Log-Start`. Seeds 1, 13 and 15 then showed the bug on the code before its fix.
- The model expected 404 for the `DELETE` of a name with an unfinished copy, and seed 1007 got 204. The server is right: the request discards the copy, and a refusal must have no effect.
- It also expected `maxLogs=0` to refuse a log that replaces an unfinished copy, and seeds 4033 and 6025 got 201. The copy counts already, so the count does not grow.
- After a `DELETE` of an unfinished copy, seed 5007 saw the copy's last number as the next log's `Gemlog-Created-After`, as after any delete. No read shows that number beforehand, so the workload now creates no log there.
- A refused connection first counted as the answer to a write, so many writes during a crash tested nothing. The client now takes the next server.
- Every failed change of a quota was repeated, so a malformed query looked like a hang. Only the expected results are repeated now.
