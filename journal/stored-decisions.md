# Storing a decision before anything depends on it

## Problem

After several controllers have rebooted, a shard [waits for the views of its copies](boot-marker.md#controllers), and adopts a later configuration from any of them. That argument assumed that a server has stored every configuration on which it has acted. It had not: the view file is written in the background. A primary that lost power within that write showed the old configuration, and its backups reopened the shard without the later entries. The model missed this, because its proposers learned and stored a decision in one step, and it had neither a fence nor witnesses.

## Where to store the view

| Option | Result |
|---|---|
| Commits wait for the view file | Every second write of a failover replaces that file, with two syncs and a rename. A full disk would stop the deletes that free it. |
| The version in the write-ahead log | Shows that a decision is lost, but not its witnesses, so nothing can be adopted. |
| Every decision on a majority of the arbiters | Detects any rollback, but a shard with one server and all controllers would no longer accept appends. |
| A table of configurations in the storage | Needs the servers that they name too, and its own rules for entries from before an accepted rollback. |
| **The changes that the file lacks, as opaque frames in the write-ahead log** (chosen) | The file becomes a checkpoint. Everything that reads the stored view, such as the forced recovery, gets the later one unchanged. |

A frame starts no sync. A new primary's first record follows it in the log, so a takeover waits for nothing more. A primary that keeps its epoch could commit a backlog that was durable before the decision. It starts one sync when its copies change, and commits after it. That runs beside the new witness's sync, which begins a network hop later. Without a spare server it is one more sync for those shards, as many as the shards that change their primary in the same failover need anyway.

## Servers that were not copies

With stored views as separate state, the model found more losses of one kind: a server outside the copy set continues the shard, and every copy loses power before it has stored the decision that permitted this.

| How it continues | Rule | Cost |
|---|---|---|
| It reopens a fenced shard | No inventory or reopening before the fence is stored. A shard that was fenced at the reboot waits for all of its servers. | One sync in a recovery |
| It joins, and takes over | The primary stores the proposal first, and shows it with its view. | One sync in a join |
| It replaces a new sole member at its floor | The same for a proposal to continue alone | One sync after the timeout of 1.5 s |
| It reopens with only a new witness's bound | That witness must have seen a commit. An idle shard commits an empty record for it. | If the members fail or are cut off before that commit, the shard waits for one of them |
| It is a new target at the floor | It needs the response of a holder. The model has no targets, so only a unit test covers this. | |

Awaiting all of a shard's servers after every reboot would have replaced the last four rules. That had been tried, and blocks every cluster that has one dead server at a power cut or an upgrade.

## On real processes

Every write of one server's view file was made to fail. It continued alone with entry 2, and was killed; the controllers rebooted with earlier disks. Before this change, the other two servers acknowledged another entry 2. After it, they refused, and a forced recovery kept both entries. The other rules were tested only in the simulator, since they need faults between two messages.

## Wrong guesses

- **The window before a witness's first commit is a millisecond.** A commit also waits for a copy that is cut off but not yet suspected, so a series of cuts can leave every witness without one. The shard then [continues on two copies](spare-servers.md#two-copies-for-an-instant). The primary now also [tells the witness](spare-servers.md#telling-the-witness) that its appointment is stored.
- **The server that reopens need not store the fence, since it stores the reopening before it commits.** The model passed with four versions and failed with five: that server can die first, and another replaces it at the floor.
- **A learner that is about to join is no copy.** The first test of the join passed on the old code, because a returning server of three becomes a witness first. It needs a fourth server.

**Tests.** `UnstoredDecisionScenarioTest`, `OldControllerDisksScenarioTest`, `CompletenessProofTest`; `reboots.pml`, which passes with five versions in 28 million states, and fails without each rule.
