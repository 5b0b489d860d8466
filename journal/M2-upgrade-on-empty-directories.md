# M2: intact disks were refused after an upgrade on empty directories

**Found by** an independent tester of the upgrade (a model).

**Symptom.** The new version first started without its volumes, and the feature level rose. With the volumes mounted, all six servers halted: their disks were "from another bootstrap".

**Cause.** The frozen rules of level 1 remember one disk of each server, and level 2 refuses an unknown disk without a bootstrap id ([N1](N1-earlier-bootstrap.md)).

**Rejected.** Deferring the registration until level 2 would block the replacement of a disk during a rolling upgrade. Admitting unknown disks would undo N1.

**Fix.** While it applies entries of level 1, a controller remembers each replaced disk. The decision that raises the level records them as [absent](returning-disks.md).

**What remains.** A snapshot of level 1 has no field for them. If the leader restarts from a later snapshot before the level rises, the disks are refused, and left unchanged.

**Cost.** One pass over the servers for each entry of level 1.

**Test.** `UpgradeOnEmptyDisksScenarioTest`.
