# R9: Incomplete requests displaced small ones

- **Found by:** an earlier review of the release (a model).
- **Symptom:** With 11,000 half-sent bodies, `/metrics` and small reads got 503. With 1,500 native connections that did not read, a healthy server was proposed for removal.
- **Cause:** All requests shared one buffer limit.
- **Fix:** Small messages have [a share of their own](large-messages.md), and clients that do not read are disconnected.
- **Test:** `HttpLimitsAcceptanceTest.incompleteBodiesDoNotExhaustMemory`; `ConnectionLimitsAcceptanceTest.clientsThatDoNotReadAreDisconnected`.
