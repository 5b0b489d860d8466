# Recovery points and damage repair

## Problem

Four bugs had one cause: after a cold recovery or a salvage, only the chosen replica knew where the inherited history ended.

| Bug | Found by |
|---|---|
| A sealed primary took its end from its commit point, which a restart or a takeover moves back. Readers saw entries vanish. | Reading the model's assumptions against the code |
| A learner resumed for ever a transfer that was aimed beyond the sealed end. | 4 of 1,000 seeds |
| A replica that was salvaged in the middle of a transfer showed changes that its copies lacked. | Reasoning about the second |
| After an unnoticed rollback with all other disks lost, a returning replica kept its own committed records under numbers that had been reused. | The model |

## Options

| Option | Verdict |
|---|---|
| A sealed position in the configuration | Fixes the first two only. |
| Comparing epochs when a stream starts at the follower's commit sequence | Misses every learner whose commit point differs from the primary's, which is nearly all of them. |
| The epoch and the tail of the latest recovery, sealed or not | Chosen. One comparison tells any replica whether it holds something that the shard left out. |
| A history of every epoch's first sequence | Exact, but it grows with each failover, and every view carries it. |

A replica that sleeps through two recoveries is compared only with the second. That matters only after an unnoticed rollback, which is outside the fault model.

## What a sealed shard contains

The first design let a replica that was salvaged during a transfer serve nothing, supply copies up to its commit point, and hand off. Targets below the sealed tail kept their data. It passed 20,000 seeds, and then failed 9 of 100,000 once the simulation demanded monotonic reads of sealed shards.

The wrong assumption was that a commit position identifies a state. A transfer omits changes that a *later* trim has made obsolete, and relies on that trim to follow. In a sealed shard it never does. Two replicas at one position then differed by whole logs, and a log's state could name entries that nobody stored.

The second design is shorter. The chosen replica, as it is, defines the shard: it moves to a position that no record has, and a target that is not at that position copies from scratch. The hand-off and its special cases are gone. Applying a trim now also skips entries that the replica never received.

The cost is a whole copy for each target, and that a target drops data while the shard has one member. So targets drop one at a time, and only while the primary is healthy. With partitions, that order could deadlock, as one simulator seed in 2,000 showed: the first target was another partition of the sole member's server, which joins only after a handoff, and the others waited for it. They now skip it.

Dropping every replica beyond the sealed end was the first plan. A replica that has *committed* beyond it may hold the only copy of acknowledged entries, so it stays out and the status asks for another salvage. For the same reason a salvage is refused while a member with a trusted disk is silent.

That second salvage was wrong twice, in 3 of 100,000 seeds.

- The first seal could include part of a transfer, so a replica with a higher commit point still lacked entries that readers had seen. It now merges the sealed contents into its own before the status names it.
- A sealed position is above every sequence, so a replica of the *earlier* seal claimed to cover any damaged range, and "repaired" it with nothing. It now refuses.

A third error had the same form, and appeared in 2 of 2,000 seeds once expiry had changed their events. The members of the *current* seal also claimed every range, so a longer replica with a flipped bit "repaired" its last changes from a shard that never had them. After the second salvage, a log ended below an entry that readers had seen, or named entries that nobody stored. A replica at the sealed position now supplies changes beyond the tail only to members. The damage then stays, and the status reports it.

A fourth: either side can lack entries that a lost trim made obsolete, so a log's first or last number could fall. The merge now [raises both](black-box-check.md#the-failing-seed).

### Review of the third fix

A model that wrote none of the code reviewed `ReplicaHistory.coversSequence`. **It is right, but it covered only one direction.** Each page is checked under a view at least as new as the requester's, and its scenario fails without it. Its exception for members had no test, and now has one.

The opposite direction gave a wrong answer. A member that was sealed during a transfer repaired a chunk from the longer replica, and stored every change in the chunk's range, also those that it had never received. Its index ignored them, but its copies showed them, so a log's last entry number depended on the primary. `SealedRepairScenarioTest` reproduces that. A repair now restores nothing beyond a log's last change.

Two limits remain:

- If such a repair meets entries that a lost trim or delete had removed, one side may lack them. Members can then differ in those entries, or fail to read them. A targeted schedule reproduces it in 59 of 78 seeds: a lagging replica repairs from a source that has reclaimed trimmed entries, and the shard is then sealed from it. Its copies can show that log as never written. Repairing only from equal replicas would leave a damaged sole member without any source. Waiting for the source's commit point, or asking it for later resets, is not enough either, since a transfer may have left the source itself with gaps whose trim it has not received.
- The longer replica's damaged chunk also holds changes below the tail, which the members have but do not supply. After a second salvage, reads of them fail.

### A second seal that never gets copies

Seed 1016836 failed `CONVERGENCE` at `205631d`, 1 of 22,000. No answer was wrong.

1. Every member loses its disk, and a salvage seals the shard from server 1. Server 2 copies it, and so reaches the sealed position of epoch 5.
2. Server 1 loses its disk again. A delayed salvage seals the shard from server 2 in epoch 7, by a status that shows server 2 as empty.
3. No learner ever joins.

`Primary.sealStorage` compared only sequences, which were equal, so server 2 stayed at the position of epoch 5, and `isValidSealedSource` refused every learner. The same race has a second form, found by reading. A salvage from a sealed replica reuses that replica's position. If the replica has dropped its copy meanwhile, it claimed that position with other contents.

| Option | Verdict |
|---|---|
| The controllers refuse a stale status | A page in flight can arrive after any status, so the replica would have to stop changing, and nothing would release it after a refusal. |
| The storage moves its commit point back, and every seal gets a new position | The cleanest result. But the controllers replay old `Salvage` commands from their log, and would derive other positions than their members hold. |
| The primary moves *beyond* the sealed position, by one sequence (e6d9b21) | It is then a replica that extends the shard, which the status and a further salvage already handle. The seed passed, but this was wrong: see below. |
| The same, by one *generation* | Chosen. |

We accepted that the tail would count one record too many, believing that this affected only a server that was down. A model that wrote none of it refuted that with five failing scenarios, now `SealExtensionScenarioTest`. Three need no race, and were in the released code:

| Situation | Result |
|---|---|
| Two replicas extend a seal from the same commit point, and one also holds part of a transfer | They took one position, so the second joined without copying. The last entry number was 11 or 1, depending on the primary. |
| A copy of an earlier seal with n records counts n + 1, like a replica that has n + 1 | An entry appeared and vanished with failovers. |
| A replica extends the first seal and misses the second, which kept the epoch | It counted as merged, and a third salvage lowered the last entry number from 13 to 3. |
| The stale primary counts n + 1, and a running replica has n + 1 (new) | The advised salvage made that replica drop its last entry. |
| The chosen replica has dropped its seal (new) | The advised salvage made the last good copy drop too. |

The cause is the wrong assumption of the first design again: that a position identifies contents. It does only if the controllers assigned it to one replica. A sealed sequence now has a generation above the record count. A replica takes an odd one for itself and keeps its true count, and a salvage from there assigns a new epoch and the next even one. Old commands have generation 0, so they replay as before. The reviewer wrote that change, and the author of e6d9b21 reviewed it.

The whole-cluster simulation had passed 60,000 further seeds with the three older faults. The reviewer's random schedules of salvages failed 12 of 99 times without the change, and 0 of 1,680 with it. `RandomSalvageScenarioTest` is their successor, which also loses disks.

### A reopening from a dropped replica

A second independent tester found the same race in a salvage that *reopens*. A removed server with a delayed view reported its whole replica, deleted it as redundant, and then became an empty primary that reused entry numbers. A primary now checks that it holds the inherited tail, and otherwise stops the server. After the restart it is a sole member below its floor, a state that the status already reports. `StaleReopeningScenarioTest` fails without the check.

That tester also lowered a last entry number from 13 to 3 with a disk stall and a power loss: a replica reported its merge before it was synced, and lost it after the second salvage had chosen it. A replica of a sealed shard now withholds its status until its commit point is durable (`UnsyncedMergeScenarioTest`).

## Damage on a sole member

Repair read only from members, so a sole member with a damaged run refused its learners for ever (4 of 3,000 seeds). It now asks the members, the targets and then every other server, because the view does not say who holds a retired replica. In 2,000 seeds, 8 repaired from a non-member. In 2 more the flipped bit struck the only copy; the status now reports that after 10 s.

The last resort gives up the whole disk, although only one chunk is lost. Discarding the chunk alone was rejected for now: if it held a log's last change, the copies would issue those entry numbers again.
