# A continued restore recreated an expired log, and then failed

- **Found by:** An independent tester of the [fix that lets a restore continue](continuing-a-restore.md) (a model).
- **Symptom:** A log with a TTL and only trimmed entries expired between two attempts. The second reported that its `createdAfter` differs from the backup.
- **Cause:** The write that creates a log without entries applies to the deleted name too.
- **Fix:** The comparison accepts that one difference for such a log. It has all of its content, and a restore starts every TTL again and invalidates every cursor anyway.
- **Rejected:** Reading each such name first, which would cost a round trip for every deleted name too.
- **Test:** `BackupCommandTest.restoreContinuesAfterATrimmedLogHasExpired`.
