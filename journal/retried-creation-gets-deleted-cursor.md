# A retried creation got the cursor of the deleted log

- **Found by:** an independent tester of the features (a model), from a limit that [log identity](log-identity.md) admitted.
- **Symptom:** After a lost response, a write without entries to an empty, recreated log was acknowledged with a cursor that then got 410.
- **Cause:** A receipt had only the last entry number, which both ends the old log and starts the new one. The primary guessed from the condition.
- **Fix:** The receipt has a flag for the start of the log, and the guess is gone.
- **Rejected:** Comparing with the log's current state is wrong if it was deleted between the attempts.
- **Cost:** No byte: one bit of the receipt and of the stored outcome. Disk format 4.
- **Test:** `WriteIdScenarioTest.acknowledgesRetriedCreationWithCursorOfNewLog`.
