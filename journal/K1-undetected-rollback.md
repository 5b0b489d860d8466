# K1, N5, D9, K2, K24: losses that no node can detect

**Found by** the [model](shard-model.md) (K1, K2) and independent testers (models). The [boot marker](boot-marker.md) has since closed K1, N5 and D9 by waiting, and K2 is a stated limit. In each, two histories leave the running nodes with identical disks, and need different answers.

| Row | History A | History B | A needs | B needs |
|---|---|---|---|---|
| K1 | Everything loses power at time T, and two of three disks die. | Appends continue for half a second after T. Two disks die, and the third returns as it was at T. | To reopen from the last disk (REP9: one member suffices if the others' disks are lost) | To stay blocked (P2) |
| N5 | As K1's. | The controllers stop at T, and appends continue for any time. Then as K1's. | The same | The same |
| D9 | Everything loses power at T, and one machine never returns. | Appends continue after T. Two disks return as they were at T, and the third is late. | To reopen without an operator (D7; REP9: two members suffice after `cold-recovery-wait`) | To wait for the third (P1) |

**K1 and N5.** Waiting cannot help: no further disk exists. Blocking in both would seal the logs in A, where one intact disk must suffice. Only a record outside the members separates them, so every commit would have to wait for the controllers, and appends would stop whenever those are down. A running Java client that saw the lost entries is [refused](replaced-history.md).

N5 has no evidence that K1 lacks. The controllers know that their last report is old, but it is equally old after a power cut of that length. A server could mark its disk while the controllers are away, but a snapshot from the start of the outage predates the mark, and every power cut that reaches the controllers first would set it.

*Attempt.* Refusing the last proof when only one copy has its disk made the tests of K1 and N5 pass. It broke 21 other cases among 103 scenario tests. In 8 of them, a staggered power cut with one lost or old disk no longer resumed, which is bug D1.

**D9.** Waiting would keep P1 in B, but would block every shard of a dead machine after each power cut, which is bug D7. The wait is therefore `cold-recovery-wait`. The divergence is no longer silent: the third disk keeps its entries, and the status reports them (`LateIntactDiskScenarioTest`). A machine that is still booting sends nothing, exactly like a dead one.

*Attempt.* Waiting for every member made the tests of D9 and [K11](K11-old-controller-disks.md) pass, and all 6 runs of D7's test fail.

**K24** is the same choice with one disk: a shard with two copies, of which one returns. There it waits, since a single rolled-back disk is within the fault model. Witnesses make two copies rare: only while no spare server runs.

**K2.** After a completed move, the replaced server deletes its replica. If all new members then lose their disks, the entries are gone although a server that acknowledged them has its disk. P1 names the configuration "at acknowledgment time", so this breaks its text. Any one of those servers may be the last with a disk, so P1 alone is kept only if each keeps every entry that it acknowledged, for ever. No move could then free space.

P1 by itself is thus satisfiable, and the conflict is with [erasure](A4-deleted-entries-stay-on-disk.md). In history A, a client deletes the log after the move, and the new members then lose their disks. In history B, they lose them without a delete. The replaced server and the controllers are identical in both. Erasure demands that the entries leave that server in A, and P1 that they stay in B. To tell them apart, every delete and trim would have to wait for the controllers, or for every server that ever held the shard.

*Attempt.* A replaced server kept its replica while its disk had ample space, and took part in salvages. The entry then survived. Among 139 related scenario tests, four others failed. A decommissioned server never erased its replicas, and `admin erase` timed out. In two, a forced recovery at feature level 1 served a stale replica, since a dropped one is its only evidence of a move. Keeping the replica only until the next erasure would delay the loss by hours, and let a salvage return deleted logs. The attempt was undone. Until the move is confirmed at full strength, the replica is kept.

**Tests.** `RebootScenarioTest` and `IndistinguishableLossScenarioTest`.
