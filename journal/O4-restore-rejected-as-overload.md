# O4: a restore into an idle cluster failed as overloaded

**Found by** an independent tester of the operator's tools (a model). Two of three restores of large entries followed by small ones ended with "the shard is overloaded".

**Cause.** A restore limits the bytes of its incomplete requests, so their count jumps when the entries become small. `LoadShedder` took that for a growing backlog, at the rate of the large writes.

**Fix.** The client of the backup commands sheds no load. They already limit their requests, and a retry would have had to restore the order of a log's imports.

That alone failed on a busy machine: eight threads each sent an entry of 8 MB, a small server refused most of them, and one timed out. The threads now share a `ByteBudget` of 8 MiB, so a write waits before its timeout starts.

**Cost.** A restore has at most 8 MiB or one batch in flight, instead of 32 MiB or more.

**Tests.** `WriteTest.onlyAClientThatShedsLoadRejectsAGrowingBacklog` and `BackupCommandTest.restoreSendsOneLargeEntryAtATime`.
