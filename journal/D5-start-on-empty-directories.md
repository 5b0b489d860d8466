# D5, K21: one start on another disk made the intact one count as lost

**Found by** an independent tester of the previous release (a model).

**Symptom.** After one start on empty directories, or of another machine with the same `id`, the intact disks were not trusted, and the shards had to be sealed.

**Cause.** The controllers kept one disk id for each server.

**Fix.** They remember replaced disks: see [returning disks](returning-disks.md).

**Tests.** `ReturningDiskScenarioTest`; `RegistrationScenarioTest.diskKeepsItsTrustAfterAnotherMachineHasUsedItsId`.
