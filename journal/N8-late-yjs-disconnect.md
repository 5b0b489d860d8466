# N8: A late disconnect hid Yjs edits

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** A provider's closing request was 200 ms late, or was lost (H6). Edits of the next provider got 204 and were not stored.
- **Cause:** The server relied on that request to end the epoch, since a provider reconnects at sequence 0.
- **Fix:** A duplicate is confirmed by its content: see [stock-clients.md](stock-clients.md).
- **Cost:** Until it passes its old sequence, each update of a reconnected provider takes a conflict and two reads more.
- **Test:** `HttpPositionAcceptanceTest.lateYjsDisconnectDoesNotHideTheUpdatesOfTheNextProvider`; `stock-clients.test.ts`.
