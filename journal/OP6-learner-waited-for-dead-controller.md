# OP6: a dead controller's replacement never joined at feature level 1

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A replacement with a new id stayed a learner, so the dead controller could not be removed, and held the feature level back.

**Cause.** Without arbiters, a starting controller hears from a majority plus one, in case its disk has forgotten a vote. That also applied to a learner.

**Fix.** A controller that the highest log lists as a learner needs only a majority. Had it been part of a quorum as a voter, one of that majority would have been too, and would show the term or the log. The model has no changes of the group, and is unchanged.

**Test.** `Level1ControllerScenarioTest`.
