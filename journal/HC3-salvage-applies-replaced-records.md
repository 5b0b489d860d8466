# HC3: a salvage applied replaced records

**Found by** an independent tester of recorded histories (a model).

**Symptom.** An isolated primary stored an append, a trim and a delete, and crashed. Its successor acknowledged other writes, and both later disks were lost. After the salvage, entry 2 had the data that was never acknowledged, and the trim and the delete had removed surviving entries.

**Cause.** A salvage must keep uncommitted records, since a disk learns of a commit only after the acknowledgment. Nothing that survived said where the next epoch began.

**Fix.** A new primary of a shard that lacks a member records its inherited tail in the configuration before it commits (`EpochRecorder`, `EpochBoundaries`). A reopening records it in the same decision. The salvage omits the records that the last primary did not inherit. Boundaries are encoded as recovery points of epoch 0, which exclude nothing on an older node.

| Rejected | Reason |
|---|---|
| Omit every unproven record | Loses acknowledged entries |
| Omit only unproven trims and deletes | Leaves two entries at one number |
| Record the tail in the takeover's proposal | The backup keeps acknowledging until the decision. A limit would stop the shard while the controllers are down |

**Cost.** A failover takes one more compare-and-set, concurrent with the first replication, and two more on a sole member. If the controllers fail between the two, the shard waits for them.

**What remains.** A salvage keeps replaced records if the last primary failed before it was recorded, if it or the leader ran an earlier version, or if the records are older than the retained boundaries. An unrecorded primary of an earlier version may have committed what its predecessor lacked, and the configuration does not show its version.

**Tests.** `ReplacedRecordSalvageScenarioTest`, `EpochBoundariesTest`, and the model's rule `EPOCH_BOUNDARIES`.
