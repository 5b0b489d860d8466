# Repairing blocks that are corrupt on every replica

**Problem.** A repair reads a range in key order, and each source supplies it up to its own next corrupt block. If all replicas have a corrupt block that may hold the next key, nobody can continue, although every change may be intact somewhere: replicas flush at different times, so their blocks differ. The status then advised `declare-lost`, which would have lost intact entries. `OverlappingDamageScenarioTest` needs six entries to show it.

Collecting the intact blocks of all servers is easy. The difficulty is the proof that no change is in all three corrupt blocks.

| Proof | Verdict |
|---|---|
| Account for every sequence | Impossible: conflicts and epoch starts take sequences and store no change, and compactions drop obsolete changes. |
| Encode the block again, and compare the checksum in its summary | Rejected after reading the format. A block also stores each log's previous sequence, which is only an upper bound and differs between copies. One trim that a peer has compacted would defeat it too. |
| Density of entry numbers | Finds a missing append, but not a missing trim, delete or property update, nor a log whose only change is missing. |
| **Replay the replica without the damaged chunks, and compare** | Chosen. The index, the reset tables and the property runs are stored apart from the blocks, and each covers one of those cases. The number of logs covers a name that nobody knows any more. |

`RedundancyCheck` takes a copy of the index at the instant of its view, so appends during the scan do not matter. It reads the whole replica, because the index has no names. Failed attempts therefore back off from 1 s to an hour.

**Found on the way**

- The replayed state alone is not enough. If a compaction has dropped trimmed entries, a replay without the trim ends in the right state, but a learner that already has those entries would keep them. Hence the reset tables.
- In 5 seeds of `interruptedSalvageLosesOnlyTheBlockAndMembersAgree`, the only copy of a block was corrupt, and the test waited for a request to salvage that never came. Those blocks held only obsolete changes. The check now proves that, so the shard is not sealed, and the test requires every entry in that case.
- A salvage read its peers' blocks only up to their first corrupt one. It now takes all intact ones.

**Not covered.** The check gives up on a replica that [has no property runs](repair-without-property-runs.md). It [first did so](repair-of-a-salvaged-log.md) for a log with a gap from an earlier salvage too. The collected changes stay, so a salvage then loses none of them.
