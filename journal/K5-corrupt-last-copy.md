# K5: a corrupt block without another copy kept its shard on one member

**Found by** the simulator.

**Symptom.** Reads that touched the block failed, and no learner could finish its copy. The intact older entries stayed on one disk, and the only remedy gave up that whole disk.

**Fix.** The member advises `admin salvage`, and the controllers accept the command while it does. After the seal, it copies its intact changes into a scratch replica, marks each gap as lost, and repeats lost trims, deletes and properties from its index. One entry of the write-ahead log then swaps the two replicas' logs. The seal keeps numbers from being reused, and makes every read end with an error.

A block can mix entries that had one copy with entries that had three. A repair needs a copy of the whole chunk, so the salvage first collects the parts from shorter replicas and the segments.

**Rejected.** Dropping the block in place leaves index slots for logs whose names were all in it, so the members would disagree.

**Failed attempt.** The first version removed damaged blocks in every salvage. `SealedRepairScenarioTest` showed that this gave up entries which a returning disk could still repair. The second filled gaps with any uncommitted record that fitted, and an independent tester (a model) read a replaced write at an acknowledged number (Q2). A record now needs a known commit in its epoch.

**Entries before a failover.** Removed members rarely store an epoch's last commit before they fail, so its last records looked like replaced ones, and became gaps. Each replica now keeps the last commit of its latest 64 epochs (`EpochHistory`), which decides each record. An ordinary repair uses it too. It is encoded as a session that no client can have, so checkpoints and transfers carry it without a new format, and an older server expires it. A field in the checkpoint alone would not have reached a learner.

**A corrupt segment too.** A salvage failed for ever if a segment was unreadable within the block's sequences. It now skips those records.

**After 64 epochs.** The history dropped its oldest epoch by count, even while a removed member still held that epoch's last records. Now only a member shortens it, and only in a configuration whose holders and targets are all members. A shard that lacks a member gains about 40 bytes of heap and 10 of checkpoint per replica with each failover.

**What remains, and why.** Version 0.1.0 stored no epoch of a committed record. Take a former member whose uncommitted record R has sequence s, in an epoch that ended under that version. In history A, the next primary inherited R and committed it. In history B, it never received R, and committed another client's append of the same size to the same log at s. Once both receipts have expired, the survivor's files differ only in the block with s and in its checksum. That block is corrupt, and it also holds entries with no other copy, so any checksum fits either record. A needs R at s, and B forbids it. A reported gap is the only answer that is wrong in neither.

**Cost.** Disk space for a second copy of the shard, which is fenced meanwhile. An inventory carries the commit position. The history takes up to about 2.5 KiB of heap per replica. The Spin models have no corrupt blocks, so only the simulator checks this.

**Test.** `CorruptLastCopyScenarioTest`, `ClientSessionsTest`.
