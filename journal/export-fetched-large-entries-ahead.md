# An export of large entries ran out of heap

- **Found by:** an independent tester of the limits (a model).
- **Symptom:** With 60 entries of 10 MiB among 2,000 small logs, the export of 0.3.0 ends with `OutOfMemoryError` on a heap of 128 MiB. The tester saw it once on a machine of 512 MiB.
- **Cause:** After a run of small logs, each of eight threads fetches 32 first pages ahead, and a page ends with a whole entry.
- **Fix:** A large page that was fetched ahead is dropped, and fetched again in its turn. A small heap also gets fewer threads. That export now succeeds.
- **Wrong guess:** Eight threads with one large entry each seemed to explain it, but that test passed on 128 MiB without the fix.
- **Cost:** Such an entry crosses the network twice. A JVM that does run out of heap still exits with 3, the status of a conflict.
- **Test:** `BackupCommandTest.exportKeepsNoLargeEntryThatItHasFetchedAhead`.
