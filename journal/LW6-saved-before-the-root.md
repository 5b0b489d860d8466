# LW6: a subdocument was `saved` before its deleted root was stored again

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** After a reload the root was empty, and the edit unreachable.
- **Cause:** The fix of [KW4](KW4-flush-of-a-subdocument.md) covered only `flush()`. A root that was still loading passed its check at once, and a closing client ended the wait as a success.
- **Fix:** The wait for the ancestors is part of the provider's unsaved state, which `flush()` and `saveState` share. A check waits for the load, and a load that finds the log deleted counts as a gap.
- **Cost:** A subdocument's edit is `saving` while an ancestor loads or is unreachable.
- **Tests:** `yjs-subdocuments.test.ts`: "a subdocument is not saved before ..." and "a flush fails if the client closes ...". The first used to wait for as long as its own timeout, so it could not pass. It now waits for the acknowledgment.
