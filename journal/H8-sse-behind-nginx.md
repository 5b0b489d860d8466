# H8: nginx delayed live edits by 45 s

- **Found by:** an earlier review of the release (a model).
- **Symptom:** SSE behind a bare `proxy_pass` arrived when the response ended.
- **Cause:** nginx buffers responses by default.
- **Fix:** SSE has `X-Accel-Buffering: no`.
- **Test:** `stock-clients.test.ts`.
