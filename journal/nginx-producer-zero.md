# The documented nginx configuration did not repeat requests of producer `0`

- **Found by:** an independent tester of the clients (a model), by reading.
- **Symptom:** After a server's failure, that producer got 502, which the stock client never repeats.
- **Cause:** nginx treats the text `0` as false.
- **Fix:** The configuration compares `Producer-Id` with the empty string.
- **Test:** `proxy-retries.test.ts`.
