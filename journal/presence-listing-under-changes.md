# The first call of a presence listener omitted users

- **Found by:** an independent tester of access and presence (a model), in 8 to 20 of 40 joins of a busy room.
- **Symptom:** Users who were changing their values were missing from the first call, and seemed to join afterwards.
- **Cause:** A listing followed the order of the latest changes, and ended at the version of its start. A state that changed before its page was read moved beyond that end.
- **Fix:** A listing follows the order of the connections' first versions, in which a change moves nothing, and has their current values. Those can be newer than the pages that a round has cached, so the changes after a listing wait for the next round.
- **Rejected:** Ending the listing only at the table's current version. A slow watcher of a busy room would never get its first call.
- **Cost:** One more tree entry for each state, and one more tree update for each change.
- **Tests:** `PresenceTableTest.listingHasEveryStateThatChangesMeanwhile`, `PresenceListingTest`.
