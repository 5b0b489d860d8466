# JC3b: appends beyond the limit of properties made other writes time out

**Found by** the developer of the fix of [JC3](JC3-one-refusal-per-round-trip.md) (a model), by reading.

**Symptom.** Among 30,000 pipelined appends that each added a key to a log with 4 MiB of properties, 247 of 300 valid appends timed out on real processes.

**Cause.** Only the first write in flight got `INVALID`, and the others `OUT_OF_ORDER`, so the shard's queue completed one write per round trip. The server cannot refuse the others for good, because a write that it has not processed may free properties.

**Fix.** The client knows those writes. The server marks an `OUT_OF_ORDER` refusal if the write would exceed the limit now. The client rejects such a write, unless an earlier refused one deletes that log or updates its properties. On the rerun, all 300 succeeded.

**Cost.** The refusal's value has a meaning, which older clients ignore.

**Limit.** Each valid property update of the full log that follows a refused append still costs a round trip, as each trim does on a full disk.

**Test.** `PropertyLimitScenarioTest`.
