# O4: a restore into an idle cluster failed as overloaded

**Found by** an independent tester of the operator's tools (a model). Two of three restores of large entries followed by small ones ended with "the shard is overloaded".

**Cause.** A restore limits the bytes of its incomplete requests, so their count jumps when the entries become small. `LoadShedder` took that for a growing backlog, at the rate of the large writes.

**Fix.** The client of the backup commands sheds no load. They already limit their requests, and a retry would have had to restore the order of a log's imports.

**Test.** `WriteTest.onlyAClientThatShedsLoadRejectsAGrowingBacklog`.
