# SG3: the names of deleted logs exhausted the heap

- **Found by:** an independent tester of storage (a model).
- **Symptom:** With a million deleted names of 200 bytes in one shard, servers with 1 GiB ran out of memory, and again after each restart.
- **Cause:** A deleted log is charged 64 bytes. But each merge, estimate and erasure loaded all such names of a replica into a map, and the writer of a run collected them again.
- **Fix:** The tables are sorted, so a reader keeps one page of each and an index of the pages. A writer buffers 1 MiB of a table, and derives a larger one from the blocks that it has just written. Property runs, whose tables nothing read, get none. The format is unchanged.
- **Rejected:** Charging the names, which leaves the servers that already hold them unable to start. A temporary file for the writer, for which a full disk has no room.
- **Cost:** A lookup searches the table of each run. A section with over 1 MiB of resets is read back once.
- **Test:** `ResetTableTest`.
