# M2: intact disks were refused after an upgrade on empty directories

**Found by** an independent tester of the upgrade (a model).

**Symptom.** The new version first started without its volumes, and the feature level rose. With the volumes mounted, all six servers halted: their disks were "from another bootstrap".

**Cause.** The frozen rules of level 1 remember one disk of each server, and level 2 refuses an unknown disk without a bootstrap id ([N1](N1-earlier-bootstrap.md)).

**Rejected.** Deferring the registration until level 2 would block the replacement of a disk during a rolling upgrade. Admitting unknown disks would undo N1.

**Fix.** While it applies entries of level 1, a controller remembers each replaced disk. The decision that raises the level records them as [absent](returning-disks.md).

**Second fix.** That list was only in memory, so a restart from a snapshot or a forced recovery lost it. It now follows the state in a snapshot of level 1. Earlier builds stop reading before it, which `ReleaseReplayTest` checks with the release's jar. A snapshot that they wrote has no list: a disk replaced before it equals one of [an earlier bootstrap](N1b-nodes-without-bootstrap-id.md), and is refused and left unchanged.

**Cost.** One pass over the servers for each entry of level 1.

**Test.** `UpgradeOnEmptyDisksScenarioTest`.
