# A valid cursor was refused after a trim and a compaction

- **Found by:** the design of [log identity](log-identity.md), which stated it as a limit.
- **Symptom:** A consumer stored its offset, the whole shard restarted, and the log was trimmed up to that offset. After a compaction the offset got `history-changed`.
- **Cause:** The proof that an entry is older than a recovery is the sequence of its append, which the compaction dropped. A history in which a rollback had replaced that entry then had the same disks.
- **Fix:** A merge keeps the key of the append that ends at the trim, without its content. The table of resets says whether the log still exists, so a delete leaves none.
- **Rejected:** Storing the proof with the trim would need a search of the disk for each trim, those of a retention too.
- **Cost:** One empty change for each trimmed log, and up to 8 bytes in its row of resets. Disk format 4. What an earlier release has trimmed is compacted as before.
- **Test:** `LogIdentityScenarioTest.cursorAtErasedTrimIsVerifiedAfterRestart`, which also checks that a replaced entry stays refused.
