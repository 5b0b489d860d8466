# WB7: pings kept a stalled HTTP/2 response open

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** A stream with an exhausted connection window was not reset within 90 s.
- **Cause:** A regression of [AC3](AC3-steady-receiver-disconnected.md): any output counted as progress while the stream's own window was open.
- **Fix:** The connection's window must be open too.
- **Test:** `HttpLimitsAcceptanceTest.pingsDoNotHideAnExhaustedConnectionWindow`.
