# A log in use expired early

- **Found by:** An independent tester of the features (a model).
- **Symptom:** A log with a TTL of 30 s expired 9 s early after a live read of 9 s. Another expired although it was polled with `limit=0`.
- **Cause:** A live read restarted the TTL three times per TTL, but not at its end. The primary takes a read of no entries for a read of the state.
- **Fix:** The gateway restarts the TTL when a live read ends, unless that is directly after a page, and before it answers `limit=0`.
- **Rejected:** Restarting it at the primary for every read of no entries: `HEAD` and Java's `getState` are such reads. Renewing 25 times per TTL, to cover a crash of the gateway too: each reader would pay for it, and a client that reconnects restarts the TTL anyway.
- **Cost:** One more read in both cases, only for a log with a TTL.
- **Test:** `HttpTtlAcceptanceTest`
