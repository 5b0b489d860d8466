# K13b: a merged recovery point hid acknowledged entries

**Found by** a review of the known issues (a model), in the simulator.

**Symptom.** After 256 recoveries without a commit, the shard reopened without an acknowledged entry and reused its number, with every disk intact. The known issue had assumed only a needless salvage.

**Cause.** The [merged point](K13-forgotten-recovery-points.md) excluded the member's own commit and the witness's segments. They still counted as bounds, so an older replica passed for the highest.

**Fix.** A point no longer applies to a log that has a record of its epoch or a later one: that log has matched a later primary. With a full history, a recovery must also reach a tail that every point after the merged one inherited, so whatever the merge hides cannot be left out.

**Rejected.** Merging the closest points instead of the oldest would exclude recent commits.

**What remains.** A replica or segment whose last record is older than the whole history can be reported as a loss, and needs a salvage if it is the only copy. A view has a bounded size, and admitting a position that it has forgotten could admit a diverged replica.

**Tests.** `CrashLoopScenarioTest`, `CompletenessProofTest`; the remaining case in `RecoveryHistoryTest` is expected to fail.
