# Recovery and salvage behind a fence

## Problem

Cold recovery compared the tails of members only, and salvage chose from statuses of replicas that could still change. A sealed shard hid a removed replica's last records if the primary had changed since, which lost seven appends that had three copies. Its reads reported a last entry number as if it were the real one. Sealing was a second protocol in twelve files, with generations in the bits of a sequence number ([recovery points](recovery-points.md)).

## Design

One procedure serves a power cut, a takeover by a removed replica and a real loss.

1. **Fence.** A server of the shard that finds every member failed proposes a `Fence`. That begins an epoch without a primary, and publishes the floor.
2. **Exchange.** Members, witnesses, former holders and targets send each other their `Inventory`: the tail of the replica, and the range of each segment.
3. **Prove.** A member's tail is at or above every commit. So is a witness's, once its segment of the current appointment has a record of the epoch that opened it. The highest tail is *proven* by any of:
   - one such tail from a process that has not restarted, or that shut down cleanly;
   - two from trusted disks, after `cold-recovery-wait` if a third is missing;
   - the exact floor of a sole member;
   - responses from all holders that are not declared lost, if one has such a tail or every copy set has a disk left. A floor stands in for the disk of a sole member.
4. **Assemble.** The replica with the highest tail copies every segment that continues it, and proposes itself with new witnesses. Copying only adds records or replaces uncommitted ones, so several replicas may try at once.
5. If every holder has responded and there is no proof or no gapless chain, the fence becomes `INCOMPLETE`, and the status asks for `admin salvage`. A disk that returns still reopens the shard.

`admin salvage` is accepted only then, or when every server of the shard is declared lost, and is irrevocable. The highest replica merges every surviving record, uncommitted ones and those after a gap included, moves to a *seal* position that contains its server id, and proposes itself. Other replicas copy it from scratch.

**A sealed shard is an ordinary shard.** What is sealed are its logs: those whose last change is not after the seal, unused names included.

| Request on a sealed log | Result |
|---|---|
| Write | Rejected as `SEALED` |
| Read, or the last entry number | Fails with `IncompleteLogException`, a `RejectedException` with the reason `SEALED`, whose `getSurvivingSlice()` has the surviving entries of the range. Lost entries are omitted. Clients of version 1 get the plain rejection. |
| Subscription | Delivers the surviving entries up to the first lost one or the end, and fails as `SEALED` |
| Listing | Shows the surviving names |

`admin accept-loss SHARD` (`AdminClient.acceptLoss`) returns the names to service. A name without a surviving log then reads as deleted at entry number 10^12 times the number of seals. A surviving log stays sealed and readable until a client deletes it, and then continues from there too. No number is reused, and old cursors and conditions fail.

A recovery that did not hear every holder, and every salvage, adds a `RecoveryPoint` to the configuration. A replica or segment that has committed beyond one keeps its data and stays out, and the status reports the loss until `admin accept-loss`. `gemlog dump` prints its entries. Commit points are synced within a heartbeat interval for that purpose. A record whose commit no surviving disk knows cannot be told from one that was never acknowledged.

Only a running member repairs damaged data. It holds every trim for which a source may have omitted entries, which a lagging replica does not; that made members disagree after a salvage.

At feature level 1 the released cold recovery applies, without witnesses, and `salvage` is refused.

## Options

| Question | Rejected | Why |
|---|---|---|
| A witness without a record | Count the lost disks against the lowest copy count | The first design. It asked for a salvage after two losses that had never shared a configuration. The distinct copy sets are exact, and as small. |
| Who decides | The controllers | The replica needs the same inventories to copy, and the rules would need messages from every holder. |
| A sealed shard | An immutable snapshot with a role of its own | A second replication path, and returning names to service would need a third. |
| Returning names to service | Discard the shard | Destroys thousands of logs that are probably whole. |
| An incomplete read | A flag in the result | Existing programs would ignore it. |
| A late, longer replica | Merge it online | That was the source of most salvage bugs. |

## Faults found in the first version

The model passed once two of its own errors were fixed, and removing each of its 16 rules gives a counterexample. Scenario tests, written from the promises by a model that wrote none of the code, then found:

| Fault | Fix |
|---|---|
| On disks of the release, former members are only targets. An empty server salvaged before they had responded, and sealed an empty shard. | A salvage waits for every target that has not failed. |
| The salvaged replica had a corrupt block. The only intact copy predated the seal, so it refused to supply it, and could start over first. | Such a replica supplies repairs, and starts over only after it has read the whole shard from the primary. |
| A rejected write leaves no receipt, so the next of its pipeline was refused as out of order: one rejection for each round trip, and timeouts. | The seal is tested before the order. |

A simulator seed found that one corrupt block could block a shard: a witness's segment had the highest tail, an uncommitted record, and could not supply it. After 10 s of failed fetches, the recovery now omits that server's segments if another tail bounds the commits. The first version counted every failed fetch. A review showed that 100 connection resets could then omit an intact segment with the only copy of an entry. Now only a holder's reply that it cannot read the segment counts, and a recovery without a certain bound records its point.

Two of 50,000 seeds left a server that never joined: the update that assigned its incarnation also declared it lost, and it reported forever. It now stops, like any server that is declared lost.

The next 50,000 seeds found two more faults.

| Symptom | Cause | Options | Decision |
|---|---|---|---|
| An intact member asked for a salvage | A sole member's queued request raised its floor after that member had joined, to a record that never committed. The member's tail then looked rolled back. | Ignore the floor for later members, which would miss a real rollback. Or keep the floor low. | The floor stays within what every waited-for learner holds, a learner joins only at the floor, and a second copy cancels the request. |
| Entries vanished although a witness had them | The proposal that completed a move was decided 27 s late. By then two members' disks were empty and the third was rolled back by 0.4 s, and the decision released the witness. | We first blamed the fault model, and excluded the schedule. A review disagreed: every loss preceded full strength. | Only a proposal made at full strength releases the former holders. A rejoin costs one more reconfiguration for each shard. Keeping their copy sets unchanged caused needless salvages in 5 of 50,000 seeds, so they are merged into one. |

A review of that merge found a loss. It also let a removal or a reopening release the former holders, if the configuration had full strength. After a late join of members without their disks, their removal and the loss of the primary, a salvage did not ask the intact witness. Now only a proposal from full strength to full strength releases them. The model has both the late join and the omission of a damaged segment, and each of their three rules has a counterexample.

On `7b7f736`, 50,000 new seeds pass: 7,022,000 to 7,071,999.
