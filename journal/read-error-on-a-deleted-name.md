# A brief read error on a deleted name stopped the server

- **Found by:** an independent tester of leads from the code (a model).
- **Symptom:** While reads of the index files failed for 3 s, one request for a [name that had left the memory](deleted-names.md) stopped the primary. A backup stopped when such a name was recreated.
- **Cause:** The state of a log is read synchronously in about 70 places, which have no way to fail.
- **Fix:** The row is read where a refusal is still possible, and a small cache serves the later uses. A primary refuses the request or the feed's page as unavailable. A follower discards its stream, as it does without memory. Either is then quarantined, as after other read errors. A first version lacked that, and each request timed out for as long as the errors lasted.
- **Rejected:** Retrying the read on the event loop, which would stop every shard of the partition. Catching the failure around each task, which could leave a half-applied change.
- **Later:** [Background work](read-errors-in-background-work.md) survives such errors too.
- **Cost:** Nothing for a replica without such names. Otherwise one more hash and probe for each request and replicated record. The cache has 2,048 rows for each partition.
- **Test:** `UnreadableDeletedNamesScenarioTest`.
