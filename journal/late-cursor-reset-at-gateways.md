# Gateways refused plain entry numbers after the confirmation

- **Found by:** a reading of the known issues (by a model).
- **Symptom:** For a few seconds after `admin confirm-cursor-reset`, a request with a plain entry number still got 410.
- **Cause:** A gateway takes the flag from its client's view. Servers pushed only the changes of routes, and clients fetched the others after their next ping. The start of a restore arrived as late.
- **Fix:** `ViewTracker` also pushes a change of that flag.
- **Test:** `CursorResetScenarioTest`, which failed before.
