# `skip-unreadable-pages` applied only to partition 0

- **Found by:** an independent tester of the replication core (a model).
- **Symptom:** The start failed again after the documented remedy.
- **Cause:** Each partition looks in its own directory.
- **Fix:** The start copies the file into every partition's directory, and each deletes its own.
- **Test:** `PartitionLayoutTest.requestToSkipUnreadablePagesReachesEveryPartition`.
