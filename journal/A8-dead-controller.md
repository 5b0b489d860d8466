# A8: a dead controller could not be removed

**Found by** an independent tester of the previous release (a model).

**Symptom.** A controller that was replaced under a new id stayed in the group.

**Cause.** Only a replacement with the same id removed a member.

**Fix.** `admin remove-controller`. The other half of the report, PEM files with trailing spaces, was fixed in the reader of text files.

**Tests.** `ControllerTest.removesADeadControllerThatWasReplacedUnderANewId`.
