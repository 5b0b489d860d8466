# A full input window hid a dead connection

- **Found by:** an independent tester of saturation (a model).
- **Symptom:** A Java client that only wrote, with a timeout below about 400 ms, was cut off from one server. It neither reconnected nor used a relay for up to 60 s, and all its writes to that server were rejected. At 50 ms, 3 of 12 clients were affected, and none of 0.3.0.
- **Cause:** Attempts that had timed out still filled the [input window](admission-under-overload.md#a-thousand-clients), so later writes waited without an attempt. The connection counted only attempts, took itself for unused, and sent no ping with a timeout.
- **Fix:** Writes that wait for a turn count as use of the connection.
- **Rejected:** A full window as the condition. It stays full after the last write has timed out, so an idle connection would be pinged for ever.
- **Test:** `CutOffWriterScenarioTest`.
