# An erasure succeeded and kept deleted entries in a failed fork

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** A log was deleted while it was being forked. The fork failed, nothing listed its target, and `admin erase` succeeded. The copied entries stayed in the files for a day.
- **Cause:** An [unfinished copy](unfinished-forks.md) is live data to the storage, and only its TTL removed it.
- **Fix:** A fork whose source is deleted discards its copy, invisibly, for which `append` suffices. An erasure first waits for the running forks. If a copy has not grown for 5 s, it erases everything else, and then fails with that copy's name.
- **Rejected:** Letting the erasure discard every idle copy. Most have a live source, and a discarded one cannot be repeated. The copy has only a hash of its source, so a server cannot tell.
- **Cost:** Any abandoned fork makes `admin erase` fail until it is repeated, deleted or expired. A replica with a copy scans its names once. The periodic erasure still counts `erasure-time` from the copy's expiry.
- **Tests:** `UnfinishedForkScenarioTest.forkOfADeletedSourceLeavesNothingToAnErasure` and `erasureNamesAnAbandonedCopy`; `ForkSecurityAcceptanceTest.deleteWithoutManageRemovesOnlyTheCopyOfAFork`.
