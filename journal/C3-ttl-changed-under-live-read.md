# C3: A log expired under a live read

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A log whose TTL became shorter after a live read had begun was deleted while the read was open.
- **Cause:** The reader renewed the TTL at its first interval, and a change of the TTL did not wake it.
- **Fix:** The TTL is part of the tail's condition, and every read sets the interval.
- **Test:** `HttpPositionAcceptanceTest.liveReaderKeepsALogFromExpiring`.
