# A late fork or registration recreated a deleted log

- **Found by:** an independent tester of the clients (a model) for the fork. The registration was a known issue.
- **Symptom:** A fork resolved through another server, and its copy was deleted. When the first server returned, the copy existed again, with later entries. A late registration likewise recreated a log that never had an entry, an awareness log, or any log of a 0.2.0 client.
- **Cause:** A late fork was stopped only by the numbers that its name had used, which a trim of the source passes. A log without entries has the `createdAfter` of its successor. The gateway created an awareness log in a write of its own.
- **Fix:** Both have a [write id](write-ids.md), whose session belongs to the shard and so outlives the delete. An awareness log is created by the append itself. Earlier browser clients send no id, but raise the epoch with each attempt, so the gateway derives one from the producer, the log and the epoch.
- **Rejected:** A registration that creates no log would leave its producer with an absent name, where no listing shows it.
- **Cost:** The first save of a 0.2.0 or 0.3.0 client takes one more commit, and a session. Its id has the gateway's date, so after a pause beyond the horizon only the end of its connection stops it.
- **Test:** The "late" cases of `client-write-ids.test.ts`.
