# An export of many large entries timed out

**Found by** an independent tester of the operator's tools (a model), by reading. With 260 logs of one 10 MB entry each, `backup export` failed with a timeout in one of two runs.

**Cause.** Eight threads each requested the first pages of 32 logs at once. A page ends with a whole entry, so 2.6 GB had to arrive within one timeout, and could wait in the heap.

**Fix.** A thread starts with one log at a time, adds one for each small page, and returns to one after a large page. A run of large entries that follows 32 small logs is still requested at once, because sizes are unknown before a read.

**Test.** `BackupCommandTest.exportFetchesOneLargeEntryPerShardAtATime`.
