# A failover ended accepted subscriptions

- **Found by:** an independent tester of access and presence (a model).
- **Symptom:** Three servers held 125,000 subscriptions, at 77% of their capacity. A pause of 2 s ended about 30,000 with `BUFFER_FULL`.
- **Cause:** The client made the refusal at the limit final for every request without a deadline, also when it repeated an accepted one.
- **Fix:** The refusal is final only if no earlier attempt can have been admitted. Otherwise the subscription, presence or watch of a feed is repeated with a backoff. A feed's later watches count as repetitions.
- **Rejected:** Marking a subscription at its first delivery. One at the end of an idle log gets no message at all, so the client counts the attempts that were not refused at admission.
- **Cost:** A new subscription whose first attempt meets a failover waits for capacity instead of failing. While a server is away and the others are full, its subscriptions deliver nothing.
- **Test:** `SubscriptionLimitScenarioTest`.
