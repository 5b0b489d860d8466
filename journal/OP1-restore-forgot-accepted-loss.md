# OP1: a restore restarted lost logs at entry 1

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After `accept-loss`, a lost log had the last entry number 10^12. In a restored cluster it had 0, and its next append reused number 1.

**Cause.** That state is computed from the shard's salvages, and a backup had only stored names.

**Fix.** An export reads one unused name of each shard, and saves its number in the manifest. After the logs, a restore gives each overlapping shard an accepted salvage before its first record, which servers already interpret that way. `verify --compare` checks it.

**Rejected.** Storing the state at a delete would miss the lost names that nobody has touched. Applying the number to all shards would fail `appendIf(0)` on every new log of the cluster.

**Cost.** One read per shard in each export. Such a manifest has version 2, which earlier builds refuse. A shard that is still sealed is [OP1b](OP1b-export-of-a-sealed-shard.md).

**Test.** `SalvageAfterRestoreTest`.
