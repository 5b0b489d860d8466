# KW3: steady HTTP/2 readers that shared a window were reset

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** 89 of 90 streams ended on a connection that read 50 KB/s.
- **Cause:** A regression of [WB7](WB7-pings-hide-stalled-receiver.md): such a window is almost always exhausted.
- **Fix:** A recent update of that window counts as progress.
- **Test:** `HttpLimitsAcceptanceTest.streamsMayShareASteadyConnectionWindow`.
