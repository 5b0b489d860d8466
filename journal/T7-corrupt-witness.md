# T7: a corrupt block of a witness was never repaired

**Found by** an independent tester of storage (a model), with [T6](T6-corrupt-segment.md).

**Symptom.** The scrub of a witness reported a corrupt block, and nothing followed. When both members later lost their disks, the shard needed a salvage, which gave up the block's entries.

**Cause.** Only a member's replica had a repair.

**Fix.** A server with a damaged segment copies the shard into its replica, as a learner would, without becoming a target (`SegmentRepair`). A recovery selects the highest replica, and so starts behind the damage. The segment stays as it is. No message or format changed, and the state equals that of a witness that was a learner for a while.

| Rejected | Reason |
|---|---|
| Replace the witness | The new segment starts at the current commit, so the damaged records gain no copy |
| Rebuild the records from a member's changes | Members keep neither their epochs nor their receipts, so a retry could be applied twice after a recovery |

**A corrupt block in that copy** stayed unrepaired at first, like one of a replaced member. A source omits the changes that its trims and deletes have made obsolete, so a replica that never receives those would have a hole. The holder now restores the block's changes from one member, then copies a later snapshot from the same member, and only then retires the chunk. Dropping the copy and starting again was rejected: the members could fail meanwhile.

**Cost.** One copy of the shard on the witness, until the shard is at full strength. A replaced member with a corrupt block catches up once. Both wait while that disk is low, or the log index is full.

**Test.** `CorruptWitnessScenarioTest`.
