# OP3: a server above its index capacity never rejoined

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With 45,000 expiring logs on 512 MiB, an upgraded server stayed a learner of every shard. Neither its log nor the status gave a reason.

**Cause.** A learner copied no new log from a quarter above `log-index-size`. The old version had no limit, so the server started above that, and the old primaries kept creating logs.

**Fix.** The quarter counts from the size of the index at the start, if that is above the capacity. A learner that still stops logs a warning, and the status names it and the setting.

**Cost.** Each restart of such a server admits another quarter. One that missed more, or lost its disk, needs more memory.

**Test.** `IndexCapacityScenarioTest`.
