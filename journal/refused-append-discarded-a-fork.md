# A browser's refused append discarded a fork

- **Found by:** A developer (a model), from the code, and then reproduced on a running cluster.
- **Symptom:** An append got `quota-exceeded`, but its log then existed, empty. An [unfinished fork](unfinished-forks.md) to that name was gone, and could not be repeated.
- **Cause:** The client first registers with an empty append. That fitted the quota and created the log, and only the entries were refused.
- **Fix:** The registration has the size of the entries in `Gemlog-Announced-Bytes`. If it would create its log, the primary tests the quotas with that size, as it does for the first page of a fork.
- **Rejected:** Storing the registration in the copy without discarding it. The entries would then skip the copy's numbers, and `appendIf` of 0.3.0 would report wrong ones. Sending the entries at sequence 0: a repetition after a delete would store them again.
- **Cost:** One more byte in a producer's append under protocol 4. The estimate is up to 128 bytes too high.
- **What remains:** The two requests are not atomic. If a quota fills between them, or the application aborts, the empty log stays. Clients of 0.3.0 announce nothing.
- **Test:** `fork-lifecycle.test.ts`: "an append that a quota refuses neither creates a log nor discards an unfinished fork". The abort is an expected failure there.
