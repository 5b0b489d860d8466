# K1, N5, D9, K2, K24: losses that no node can detect

**Found by** the [model](shard-model.md) (K1, K2) and independent testers (models). These stay open. In each, two histories leave the running nodes with identical disks, and need different answers.

| Row | History A | History B | A needs | B needs |
|---|---|---|---|---|
| K1 | Everything loses power at time T, and two of three disks die. | Appends continue for half a second after T. Two disks die, and the third returns as it was at T. | To reopen from the last disk (P1) | To stay blocked (P2) |
| N5 | As K1's. | The controllers stop at T, and appends continue for any time. Then as K1's. | The same | The same |
| D9 | Everything loses power at T, and one machine never returns. | Appends continue after T. Two disks return as they were at T, and the third is late. | To reopen without an operator (D7) | To wait for the third (P1) |

**K1 and N5.** Waiting cannot help: no further disk exists. Blocking in both would seal the logs in A, where one intact disk must suffice. Only a record outside the members separates them, so every commit would have to wait for the controllers, and appends would stop whenever those are down. A running Java client that saw the lost entries is [refused](replaced-history.md).

**D9.** Waiting would keep P1 in B, but would block every shard of a dead machine after each power cut, which is bug D7. The wait is therefore `cold-recovery-wait`. The divergence is no longer silent: the third disk keeps its entries, and the status reports them (`LateIntactDiskScenarioTest`).

**K24** is the same choice with one disk: a shard with two copies, of which one returns. There it waits, since a single rolled-back disk is within the fault model. Witnesses make two copies rare: only while no spare server runs.

**K2.** After a completed move, the replaced server deletes its replica. If all new members then lose their disks, the entries are gone although a server that acknowledged them has its disk. Keeping the replica would mean that no drain or rebalancing ever frees space, and that a decommissioned server could never be switched off. Until the move is confirmed at full strength, it is kept.

**Tests.** `IndistinguishableLossScenarioTest`, all expected to fail.
