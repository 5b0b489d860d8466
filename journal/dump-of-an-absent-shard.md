# `dump` was silent about what it could not print

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** It printed nothing and exited with 0 for a shard that had split off after the server stopped, and for a partition without `server-identity`. One damaged partition hid the others.
- **Cause:** Opening an unknown shard creates an empty one, an unformatted partition was skipped, and the first error ended the loop.
- **Fix:** `dump` reads every partition, and then fails with their errors. If none holds the shard, it fails and lists those that the directory has.
- **Rejected:** Printing the ancestor: the stopped server cannot know which that is.
- **Cost:** A loop over all shards or servers now sees the status 1 where a directory has no copy.
- **Test:** `DumpCommandTest`.
