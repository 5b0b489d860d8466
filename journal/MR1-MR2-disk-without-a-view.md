# MR1, MR2: the check of a disk without a view was incomplete

**Found by** an independent tester of the fix of [SG6](SG6-damaged-view-hides-rollback.md) (a model), and the false alarm by two of 1,000 new seeds.

| Case | Cause | Fix | Test in `PartialRollbackScenarioTest` |
|---|---|---|---|
| MR1: the disk returned before the others had recovered, and later replaced acknowledged entries. | No branch existed yet, and the server then stored the rolled back view. | It halts if it has records of a later epoch than the controllers', from feature level 2. | `diskWithoutViewsStaysOutIfItReturnsBeforeTheRecovery` |
| MR2: it passed for a current member, with the same result. | Membership counted as proof, but a rollback reuses incarnations. | Membership no longer counts. | `diskWithoutViewsStaysOutIfAMemberHasItsIncarnation` |
| A new disk was full at its first write of the view, stored records, and halted at its next start. | Nothing ordered that write before the records. | A disk without records stores a view before its incarnation. | `newDiskStoresItsViewBeforeItIsReady` |

**Cost.** A new disk in a running cluster needs one more synced file before it is ready.

**What remains.** [ML1](ML1-first-view-of-an-upgraded-disk.md) extended the last fix to disks of 0.1.0. One that registered before the first placement stores its first view in the background. If every such write fails until after a recovery and a restart, it halts, and the message names the remedy.
