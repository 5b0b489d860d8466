# WB4: a rolling restart disconnected stock Yjs editors for good

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** About 1 in 120 documents got 502 for their opening `PUT`, which the provider never repeats.
- **Cause:** A regression of [AC1](AC1-proxy-repeats-delete.md): the documented nginx configuration repeated no `PUT`.
- **Fix:** It repeats an empty, unconditional one, which a server discards if it was abandoned.
- **Test:** `proxy-retries.test.ts`.
