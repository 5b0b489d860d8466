# N39: Healthy HTTP/2 readers were reset

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** One entry of 1 MB reset 10 of 60 SSE readers.
- **Cause:** Each reader was charged a whole copy of the event, and was reset once the buffer budget was full.
- **Fix:** Readers share the page and take turns with its parts: see [large-messages.md](large-messages.md).
- **Test:** `Http2LimitsAcceptanceTest.readersWithOpenWindowsAllGetALargeEntry`.
