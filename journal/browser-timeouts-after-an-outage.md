# A browser client kept its long timeouts after an outage

- **Found by:** a known issue of release 0.3.0.
- **Symptom:** If the server of such a client was later cut off from the others, saves waited for up to 15 s.
- **Cause:** A connection kept the factor of up to 16 with which it had opened.
- **Fix:** The factor halves every 2 s in which no ping or request has used half of its normal timeout.
- **Rejected:** A decay by time alone would shorten the timeout during the very wait that needs it, so a slow server could never answer.
- **Cost:** Timeouts stay longer for 8 s after the last late answer.
- **Test:** The "lengthened timeouts" cases of `client-health.test.ts`.
