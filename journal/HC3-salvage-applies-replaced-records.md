# HC3: a salvage applied replaced records

**Found by** an independent tester of recorded histories (a model).

**Symptom.** An isolated primary stored an append, a trim and a delete, and crashed. Its successor acknowledged other writes, and both later disks were lost. After the salvage, entry 2 had the data that was never acknowledged, and the trim and the delete had removed surviving entries.

**Cause.** A salvage must keep uncommitted records, since a disk learns of a commit only after the acknowledgment. Nothing that survived said where the next epoch began.

**Fix.** A new primary of a shard that lacks a member records its inherited tail in the configuration (`EpochRecorder`, `EpochBoundaries`). A reopening records it in the same decision. The salvage omits the records that the last primary did not inherit. Boundaries are encoded as recovery points of epoch 0, which exclude nothing on an older node.

| Rejected | Reason |
|---|---|
| Omit every unproven record | Loses acknowledged entries |
| Omit only unproven trims and deletes | Leaves two entries at one number |
| Record the tail in the takeover's proposal | The backup keeps acknowledging until the decision. A limit would stop the shard while the controllers are down |

**Undone (FR4).** At first, commits waited for that record. An independent tester of the fix (a model) showed that a healthy shard then served nothing if the controllers failed just after its failover. The record is now concurrent with the commits. Without a boundary, a salvage omits the unproven trims and deletes of earlier epochs, unless an append follows them ([GH1](GH1-salvage-undoes-delete.md)), and keeps their appends.

**Cost.** One more compare-and-set after a failover, and two on a sole member. Without a boundary, a salvage can undo an acknowledged trim or delete whose commit no surviving disk stored.

**Incomplete at first (FR2).** The boundaries applied only if the epoch before the fence was recorded. The same tester showed the bug again after a forced recovery, which skips epochs. An unrecorded primary commits only once all of its copies have a record of its epoch, so the boundaries now apply unless such a record survives.

**Later change.** Writes wait for the boundary again, but reads do not. [GH2](GH2-replaced-delete-before-append.md) has the reasons, and what remains.

**Tests.** `ReplacedRecordSalvageScenarioTest`, `EpochBoundariesTest`, and the model's rule `EPOCH_BOUNDARIES`.
