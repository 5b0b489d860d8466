# N14: a deposed primary ended `subscribeWhile` with a false conflict

**Found by** an independent tester of the Java client (a model). After a primary had been cut off and replaced, 8 of 30 `subscribeWhile(PRESENT)` calls ended with a conflict that said an existing log was absent.

**Cause.** The first test of a condition is a read, but it skipped the confirmation that reads get.

**Fix.** A conditional subscription starts only after the primary has confirmed its epoch. Later tests follow commits, which are never stale.

**Cost.** One round trip to the backups when a conditional subscription starts or resumes, shared with concurrent reads. It counts towards `max-pending-reads` meanwhile.

**Test.** `SubscriptionConditionScenarioTest.deposedPrimaryTestsNoCondition`.
