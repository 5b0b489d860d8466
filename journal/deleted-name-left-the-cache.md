# A read error stopped the server after a deleted name had left the cache

- **Found by:** A developer (a model), as the rest of [two earlier bugs](read-errors-in-background-work.md).
- **Symptom:** Reads of an index file failed, and the server stopped. It took 3,000 concurrent reads, writes or subscriptions of [evicted names](deleted-names.md), or one version in a deleted slot, or one diagnosis of a deleted log.
- **Cause:** A state was loaded once, at its request's admission, into a cache of 2,048 rows that each merge invalidates. Later tasks read it again where they could not fail. Slots and diagnoses were never loaded.
- **Fix:** Each task that continues a query, a subscription or a waiting write loads the state again, and refuses its request if that fails. A commit cannot be refused, so an uncommitted record pins the states of its absent names until it is applied or truncated. A merge pins them before it replaces the pages. Listings, retention and usage need only existing logs, which takes no read.
- **Rejected:** Keeping every admitted state, which the former expected failure demanded: the storage does not know when a request ends, so nothing would bound that. Delaying the commit: every role and recovery would need a retry.
- **Cost:** On a replica with evicted names, one more probe for each record and each step of a request, and a map entry for each uncommitted creation.
- **Later:** A tester of this fix (a model) stopped the last member during its recovery from a witness, which stored records without loading their states. It now repeats the fetch, as a follower does.
- **What remains:** A replay at a start, a salvage and the rebuild of a replica still stop the server on such an error, and lose nothing. The expected failure `DeletedNamesTest.readErrorDuringAReplayKeepsTheServerRunning` shows the first.
- **Tests:** Five in `UnreadableDeletedNamesScenarioTest`, and `DeletedNamesTest.record*WithoutARead*`. `UnreadableNamesRepairScenarioTest` covers the three repairs and the recovery, and each case fails without its guard.
