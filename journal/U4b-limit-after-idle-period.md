# U4b: a client that idled after an overload kept rejecting

**Found by** a review of unreleased work (a model). After an overload and an idle period, a client rejected 750 of its next 1,000 requests.

**Cause.** `LoadShedder` counted the intervals without a rejection only when results arrived, so its limit never ended on an idle connection.

**Fix.** The limit has an expiry time, one second after the last rejection, which callers test on their own threads.

**Test.** `LoadShedderTest.burstIsAcceptedAfterAnOverloadAndAnIdlePeriod`.
