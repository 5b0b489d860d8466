# H2: Readiness did not mean that the next server may stop

- **Found by:** an earlier review of the release (a model).
- **Symptom:** A rolling restart that waited for `/ready` got 503 or 504 on most logs.
- **Cause:** A server was ready once it had registered.
- **Fix:** It is ready once it has rejoined its shards: see [stock-clients.md](stock-clients.md).
- **Test:** `HttpShutdownAcceptanceTest.readyServerHasRejoinedEveryShard`.
