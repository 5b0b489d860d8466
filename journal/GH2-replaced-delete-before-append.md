# GH2: a salvage without a boundary applies a replaced delete that an append follows

- **Found by:** an independent tester of the fix of [GH1](GH1-salvage-undoes-delete.md) (a model).
- **Symptom:** A deposed primary held a delete or trim and then an append. The controllers crashed just after the failover, and two disks were lost. The salvage removed an entry that had three copies.
- **Cause:** The surviving disk equals one on which both records were acknowledged.
- **Failed attempts:** Commits that wait for the boundary stopped healthy shards (FR4). Omitting the delete joined two lives of a log (GH1).
- **Still open:** Omitting a trim in that position would be harmless, and has not been tried.
- **Test:** `ReplacedRecordSalvageScenarioTest.salvageWithoutBoundariesOmitsAReplacedDeleteBeforeAnAppend` is expected to fail.
