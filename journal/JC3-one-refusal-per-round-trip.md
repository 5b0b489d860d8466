# JC3: on a full disk, a busy client's trims and deletes timed out

**Found by** an independent tester of the Java client (a model).

**Symptom.** Beside 2,000 appends a second to a full disk, 25 of 35 trims and most appends failed with a timeout.

**Cause.** Only the first write in flight got `STORAGE_FULL`, and the others `OUT_OF_ORDER`. Each refusal also halved the client's credit, which only a result raised. A shard's queue thus completed one write per round trip.

**Fix.** The server reports a full disk or log index before it tests the order. A final refusal raises the credit as a result does, up to the initial credit.

The limit of properties needed [another fix](JC3b-excess-properties-in-a-pipeline.md).

**Tests.** `FullDiskScenarioTest.deleteSucceedsBehindAStreamOfRefusedAppends` and `IndexCapacityScenarioTest`.
