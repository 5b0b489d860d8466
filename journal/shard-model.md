# A checked model of one shard

## Problem

The protocol departs from the starting design in five places: the view rule, Raft-like stream matching, proposals without replies, a cap at the proposed floor instead of a freeze, and a rolled-back disk that keeps its data as a learner. Earlier drafts had been wrong in these areas, and none of the five had been checked. `testing/model/` checks them with Spin 6.5.2.

## What it found

**The floor cap must compare positions.** The first implementation capped acknowledgments at the *sequence* of the proposed floor. The freeze in the starting design also forbade truncation, and the cap did not.

1. A, in epoch 1, writes (1,1) to A and B, but not to C.
2. C takes over with {C,B}, and writes (2,1).
3. B proposes {B} with its durable tail (1,1) as the floor. The proposal commits, and B does not know it yet.
4. B truncates (1,1), stores (2,1), and acknowledges it, because sequence 1 is within the cap. C commits.
5. B's disk is lost. A's tail (1,1) reaches the floor, so salvage reopens the shard without (2,1).

With a cap on positions, the same bounds pass (2,535,758 states). `testing/model/check CAP_BY_POSITION` replays a counterexample.

**The floor must not fall within an epoch.** A is sole and records floor 1, then adds B. B proposes its own removal, with its own lower tail as the first floor. A, sole again, commits up to the floor that it remembers. Servers never propose their own removal, but validation as documented allows it, so the controllers must take the maximum (`MONOTONIC_FLOOR`).

**The view rule is needed for acknowledgments too.** A wrong guess of ours: the first model delivered acknowledgments without it, as a harmless over-approximation. It failed after 2.5 million states. A backup proposed to leave one member, saw the outcome, lifted its cap and, now a learner, acknowledged to a primary with a stale view, which committed above the floor. The marker in front of that acknowledgment is what prevents this.

**P1 cannot hold exactly as worded.** `testing/model/README.md` states three exclusions, each with a counterexample. We considered extending the settled report to every configuration size, which would close the third. It gains little, because the replaced server deletes its replica at full strength anyway.

**A sealed shard's end must be recorded.** This came from comparing the code with the model, not from Spin. A sealed primary took its end from its commit point, which a restart may move back, and it writes no record that would restore it. Entries that were read after the salvage could disappear.

Stream matching, proposals without replies, and the retained prefix of a rolled-back disk gave no counterexample within the bounds. Under the rollback exclusion a learner's committed prefix can differ from the new history, and a transfer by sequence alone does not notice.

## Keeping the search exhaustive

| Attempt | Result |
|---|---|
| Every proposal in flight, every view lagging, 3 servers, 2 changes, 2 records, no faults | Stopped unfinished above 3 million states. The final model needs 6,371,279. |
| Proposals commit at once; the outcome is still unknown through the stale view | 534,186 states. A losing proposal only restricts its proposer, so little is lost. `DELAYED` restores them in three configurations. |
| No faults in the last version, its fault state zeroed, and current views unless `STALE` (measured only together) | 1 change, 1 record, 3 restarts, 2 lost disks, 1 old disk: from over 4 million states, unfinished, to 200,710. |
| 3 servers, 2 changes, 2 records, 2 restarts, 1 lost disk, 1 old disk | 22,949,844 states in 280 s, the largest search. The short set uses one record or two servers instead. |

Committing proposals at once makes the configuration at acknowledgment time change earlier than it might. The P1 assertion therefore uses the union of the latest configuration and the primary's view, which is stricter than either.

Bitstate hashing would reach larger bounds, but proves nothing about the states that it skips. We chose several small exhaustive searches, and left large mixed schedules to the simulator.
