# Presence ignored the lease

- **Found by:** A review of this journal (by a model). It was not shown on real processes.
- **Symptom:** A tab with a revoked token could send and receive presence at a resumed server, until that server had the revocation and had run its next check.
- **Cause:** Live reads tested the [lease](revocation-at-a-paused-server.md) before each page, and presence did not.
- **Fix:** Presence makes the same test before each frame and each value. The tab repeats its request, which waits for the lease.
- **Cost:** A few readings of the clock per frame, with credentials.
- **Test:** The last case of `presence.test.ts`
