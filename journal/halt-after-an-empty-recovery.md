# A server halted for a rollback that had not happened

- **Found by:** simulator seed 332, at `1824cb8a`. The rule is older.
- **Symptom:** After two recoveries in a row, a server stopped with "the cluster was rolled back without this disk".
- **Cause:** The first recovery began at record 761 of epoch 18, and lost power before it committed anything. The second began at record 784 of that epoch, from the old primary. `ShardLineage.omitsCommit` tested every earlier branch, so the first one seemed to exclude a commit at 769.
- **Fix:** The search ends at the latest branch that inherited the record's own epoch.
- **Test:** `ShardLineageTest.commitThatALaterRecoveryInheritedIsNotOmitted`. The models have no lineage, so only the simulator checks this rule.
