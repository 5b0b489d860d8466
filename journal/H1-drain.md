# H1: SIGTERM lost Yjs edits

- **Found by:** an earlier review of the release (a model).
- **Symptom:** Connections were reset, and 5 to 9 of 20 documents lost text.
- **Cause:** The server stopped without draining, and the stock provider repeats no request.
- **Fix:** Readiness fails first, and open requests finish: see [stock-clients.md](stock-clients.md).
- **Cost:** A stop under HTTP load takes about 8 s.
- **Test:** `HttpShutdownAcceptanceTest`; `stock-clients.test.ts`.
