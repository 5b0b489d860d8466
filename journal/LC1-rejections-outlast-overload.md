# LC1: a client kept rejecting healthy bursts after an overload

**Found by** an independent tester of the third fix of [Z1](Z1-shedding-on-a-long-link.md) (a model), which had caused it.

**Symptom.** With a timeout of 1 s and a burst of 470 ms every 800 ms, a link was slow once for 2 s. About 30% of every later burst failed as `BUFFER_FULL`.

**Cause.** Each rejection extended the overload by a second, and the overload caused the next burst's rejections.

**Fix.** The overload ends with the first result that finds no write waiting.

**Cost.** Each burst that outlasts its timeout starts a new overload, so the writes that it has in flight then end as unknown.

**Test.** `DistantClientScenarioTest.burstsAreAcceptedAgainAfterAnOverload`.
