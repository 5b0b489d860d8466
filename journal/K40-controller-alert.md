# K40: no alert for a paused or missing controller

**Found by** a review of the documented limits (a model).

**Symptom.** `gemlog_unreachable_controllers` stayed 0 for a paused controller, and after a forced recovery had left fewer than three.

**Cause.** It counted only closed connections to the controllers of the view.

**Fix.** A controller that has been silent for 2 s counts, and so does each one by which the group is smaller than three, if the settings name that many.

**Cost.** None.

**Tests.** `ControllerAddressScenarioTest`: `pausedControllerCountsAsUnreachable`, `controllersThatAForcedRecoveryLeftOutCountAsUnreachable`.
