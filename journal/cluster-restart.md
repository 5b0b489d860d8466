# Restart of the whole cluster

## Problem

`gemlog bench failure cluster-crash`, with 2 million logs, had become a second slower than in `2684925`. The guesses were the fence, the segments and the arbiters. All runs below had every node on one noisy 8-vCPU VM.

## Causes

The load times of classes divided a server's start into phases.

| Phase | `2684925` | `bc8fc0d` | Cause |
|---|--:|--:|---|
| Replay and flush | 0.6 to 0.7 s | 1.1 to 1.3 s | The memtable had grown from 32 to 256 MiB. With 32 MiB it took 0.55 to 0.6 s again. |
| Registration to the first primary | 0.2 to 0.3 s | 0.4 to 0.5 s | The fence |

The controllers had a leader before any server listened, so the arbiters cost nothing. After the shards reopen, all cores are busy for a second: the clients' backlog competes with three reconfigurations per shard, in code that is not yet compiled.

## Changes

1. A checkpoint is due after 64 MiB of log and 15 s. At peak load the memtable fills sooner, so a replay is then as long as before.
2. After a recovery that has named witnesses, learners wait for 2 s. Acknowledgments count the witnesses meanwhile, and full strength comes about 2.3 s later.

| Build | Longest append, s |
|---|---|
| `bc8fc0d` | 4.9, 4.6, 5.0 |
| With the [new throttle](transfer-pacing.md) and change 1 | 4.6, 4.5, 4.8 |
| With change 2 as well | 3.5, 3.6, 4.0 |
| `2684925` in that series | 4.5, 3.5, 3.5 |
| `8bbe09d`: change 1, later commits, the old throttle | 3.5, 3.1, 3.4 |
| `cd252a4`: with the new throttle and change 2 | 3.9, 3.0, 3.6, 4.9 |
| `2684925` in that series | 3.4, 3.5, 4.1, 4.4 |
| The new throttle without change 2 | 3.8, 4.0, 4.1, 4.1 |
| `2684925` in that series | 3.0, 3.2, 2.7, 3.3 |

After the second series we took change 2 for unnecessary. The third showed that the new throttle needs it: full strength took 4.6 to 5.0 s instead of 3.2 to 3.5, probably because one step per iteration spreads the joins over more batches of proposals.
