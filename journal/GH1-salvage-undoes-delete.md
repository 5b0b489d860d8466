# GH1: a salvage undid an acknowledged delete

- **Found by:** an independent tester of the fix of HC3 (a model).
- **Symptom:** After a forced recovery without any failover, a deleted log returned. With an append after the delete, it had the entries of both lives.
- **Cause:** The epochs that a forced recovery skips counted as failovers, and each unproven delete was omitted by itself.
- **Fix:** Only epochs that the controllers know of count, and only the trims and deletes after a log's last append are omitted.
- **Cost:** A replaced delete applies if its failover has no boundary, and an append or a forced recovery follows it. The surviving disks then equal those after an acknowledged delete.
- **Tests:** `ReplacedRecordSalvageScenarioTest.forcedRecoveryWithoutAFailoverKeepsAnUnprovenDelete` and `salvageWithoutBoundariesKeepsADeleteBeforeAKeptAppend`.
