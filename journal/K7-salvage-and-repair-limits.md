# K7 to K9, K20, K25, K27, D10, D16: limits of the old salvage and repair

**Found by** reviews (by models) and the simulator, on release 0.1.0. [Fenced recovery](fenced-recovery.md) and the [repair from partial copies](repair-from-partial-copies.md) replaced that code. The evidence below is from the simulator.

| Row | Bug | Now | Test |
|---|---|---|---|
| K7 | A salvage without a longer replica ended reads early, without an error | It waits for every holder that is not declared lost, and each read of a sealed log ends in an error | `SalvageScenarioTest` |
| K8, K9, K27 | A second salvage, to merge a late replica or to get copies, hid or damaged entries | None is needed. A late replica keeps its entries for `gemlog dump`, and each seal has its own position. | `SalvageScenarioTest`, `RandomSalvageScenarioTest` |
| K20 | A server that had dropped its reported replica stopped | Inventories are exchanged behind the fence, and the test permits no stop | `StaleReopeningScenarioTest` |
| K25 | The last of two members needed a report from after the change | The responses of all holders suffice | `RecoveryScenarioTest.lastMemberOfTwoReopensWithEveryEntry` |
| D10 | A different corrupt block on each replica was never repaired | Each source supplies its intact blocks | `DamageRepairScenarioTest` |
| D16 | Members disagreed after a repair and a salvage | Only a running member repairs | `SealedRepairScenarioTest` |
