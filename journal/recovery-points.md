# Recovery points and damage repair

## Problem

Four bugs had one cause: after a cold recovery or a salvage, only the chosen replica knew where the inherited history ended.

| Bug | Found by |
|---|---|
| A sealed primary took its end from its commit point, which a restart or a takeover moves back. Readers saw entries vanish. | Reading the model's assumptions against the code |
| A learner resumed for ever a transfer that was aimed beyond the sealed end. | 4 of 1,000 seeds |
| A replica that was salvaged in the middle of a transfer showed changes that its copies lacked. | Reasoning about the second; 4 of 500 seeds now reach it |
| After an unnoticed rollback with all other disks lost, a returning replica kept its own committed records under numbers that had been reused. | The model |

## Options

| Option | Verdict |
|---|---|
| A sealed position in the configuration | Fixes the first two only. |
| Comparing epochs when a stream starts at the follower's commit sequence | Misses every learner whose commit point differs from the primary's, which is nearly all of them. |
| The epoch and the tail of the latest recovery, sealed or not | Chosen. One comparison tells any replica whether it holds something that the shard left out. |
| A history of every epoch's first sequence | Exact, but it grows with each failover, and every view carries it. |

A replica that sleeps through two recoveries is compared only with the second. That matters only after an unnoticed rollback, which is outside the fault model.

For the replica that is salvaged during a transfer, three designs were considered and one was built.

- Ranking it below complete replicas could prefer an empty one.
- Declaring the partial transfer complete makes one position stand for two different states.
- Chosen: it serves nothing, supplies copies up to its commit point, and hands off. The new primary removes it, and it starts over.

Dropping every replica beyond the sealed end was the first plan. A replica that has *committed* beyond it may hold the only copy of acknowledged entries, so it stays out and the status asks for another salvage. For the same reason a salvage is refused while a member with a trusted disk is silent.

## Damage on a sole member

Repair read only from members, so a sole member with a damaged run refused its learners for ever (4 of 3,000 seeds). It now asks the members, the targets and then every other server, because the view does not say who holds a retired replica. In 2,000 seeds, 8 repaired from a non-member. In 2 more the flipped bit struck the only copy; the status now reports that after 10 s.

The last resort gives up the whole disk, although only one chunk is lost. Discarding the chunk alone was rejected for now: if it held a log's last change, the copies would issue those entry numbers again.
