# Background work stopped the server on an unreadable page of deleted names

- **Found by:** A developer (a model), as the rest of [an earlier bug](read-error-on-a-deleted-name.md).
- **Symptom:** Read errors of a few seconds stopped the server during a merge of the index files, a catch-up, a repair or an expiry.
- **Cause:** Each read the state of an evicted name where it could not fail.
- **Fix:** A merge deletes its output, and is repeated after a second. A catch-up or a repair loads the states of a whole page first, and retries if that fails; the cache holds them however many they are. An expiry tests existence, which needs no read. Each failure quarantines the server, so a lasting one moves its replicas away. A page whose two copies are both corrupt still stops the server, since nothing else has those states.
- **Later:** A state that [has left the cache](deleted-name-left-the-cache.md) since its admission is handled too.
- **Cost:** On a replica with evicted names, one more hash and probe for each copied change.
- **Tests:** `DeletedNamesTest.briefReadErrorDuringAMergeKeepsTheServerRunning` and `loadedStatesOfALargePageNeedNoFurtherRead`; `UnreadableDeletedNamesScenarioTest.learnerCatchesUpAfterReadErrors` and `timerOfADeletedLogNeedsNoRead`.
