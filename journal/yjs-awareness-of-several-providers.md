# Editors vanished from awareness

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** If two providers shared an `Awareness` and one was destroyed, both sides lost each other. A stock editor also lost an editor whose provider was recreated.
- **Cause:** Each provider removed its peers from the shared states. A new `Awareness` counts its clock from 0, which stock providers ignore.
- **Fix:** The providers of an `Awareness` share one table of peers, and the clock in the awareness log continues for each `Y.Doc`.
- **Test:** `yjs-awareness.test.ts`.
