# K17: controllers of two versions derived different states

**Found by** a review of the documented limits (a model).

**Symptom.** A salvage during a rolling upgrade could be numbered differently on two controllers.

**Cause.** Each controller ran its own rules on the logged requests.

**Fix.** The rules of feature level 1 are frozen, later entries hold decisions, and a salvage is refused until the level rises: see [protocol versions](protocol-versions.md).

**Tests.** `ReleaseReplayTest`, `FeatureLevelTest`.
