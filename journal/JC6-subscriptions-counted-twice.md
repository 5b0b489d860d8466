# JC6: subscriptions ended after a reconnection

- **Found by:** an independent tester of the Java client and the CLI (a model).
- **Symptom:** A connection dropped its packets for 10 s, and 3,058 of 18,000 subscriptions were refused at two thirds of the memory limit.
- **Cause:** The server kept the earlier connection's subscriptions until TCP reported its end.
- **Fix:** A subscription closes the other connection on which the same client last subscribed. A client id is bound to its subject, so nobody else can cause that.
- **Test:** `ConnectionLimitsAcceptanceTest.subscriptionsOfAClientsEarlierConnectionAreReleased`.
