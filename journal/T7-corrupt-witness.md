# T7: a corrupt block of a witness was never repaired

**Found by** an independent tester of storage (a model), with [T6](T6-corrupt-segment.md).

**Symptom.** The scrub of a witness reported a corrupt block, and nothing followed. When both members later lost their disks, the shard needed a salvage, which gave up the block's entries.

**Cause.** Only a member's replica had a repair.

**Fix.** A server with a damaged segment copies the shard into its replica, as a learner would, without becoming a target (`SegmentRepair`). A recovery selects the highest replica, and so starts behind the damage. The segment stays as it is. No message or format changed, and the state equals that of a witness that was a learner for a while.

| Rejected | Reason |
|---|---|
| Replace the witness | The new segment starts at the current commit, so the damaged records gain no copy |
| Rebuild the records from a member's changes | Members keep neither their epochs nor their receipts, so a retry could be applied twice after a recovery |

**Cost.** One copy of the shard on the witness, until the shard is at full strength. It waits while that disk is low, or the log index is full. Damage to that copy is not repaired, like damage on a removed member.

**Test.** `CorruptWitnessScenarioTest`; the case of a damaged copy is expected to fail.
