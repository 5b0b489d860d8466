# A slow `getToken` dropped a tab from presence

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** With tokens of 10 s and a callback of over 1.5 s, a watcher saw the tab leave 3 times in 35 s.
- **Cause:** The client asked for a token only after a refusal, and a server keeps an ended presence for 1 s.
- **Fix:** A client with a presence asks 30 s before the expiry, or after half of a shorter lifetime. The watcher then saw no leave.
- **Rejected:** A longer grace at the server would show a revoked user for longer.
- **Cost:** A callback that returns its cached token until the expiry gains nothing.
- **Test:** `client-token-renewal.test.ts`.
