# MG2: MO2 remained after a forced recovery from an outdated view

- **Found by:** an independent tester of the fix of [MO2](MO2-acknowledged-suffix-erased.md) (a model).
- **Symptom:** As there, if the adopted view was two or more epochs behind the surviving replicas.
- **Cause:** A forced recovery was recognized by 65,536 skipped epochs after the tail, but it counts them from the adopted epoch.
- **Fix:** Half as many suffice.
- **Cost:** None.
- **Test:** `UnstoredCommitScenarioTest.diskKeepsTheAppendAfterAForcedRecoveryFromAnOutdatedView`.
