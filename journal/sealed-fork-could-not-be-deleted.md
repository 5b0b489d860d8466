# HTTP could not delete a sealed fork or its source

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** After `accept-loss`, `DELETE` of such a log got 423 every time.
- **Cause:** The gateway first deletes on the condition that the log has no links, and expects a conflict. A sealed log reveals no state, and answers an unsatisfied condition with `SEALED`.
- **Fix:** The gateway then repeats the delete without that condition. The name of a sealed source is therefore not reserved for its forks.
- **Test:** `SealedForkAcceptanceTest`.
