# An editor without an edit stores a deleted document again

- **Found by:** a lead from an independent tester (a model).
- **Measured:** An idle editor restored nothing in 78 s, nor after a lost connection, a compaction, or a log that was closed or written again. It restored the document if it had missed the last entries, and after `disconnect()` and `connect()`.
- **Cause:** Every load of the log ends by appending what the log lacks. The manual named only the first case.
- **Decision:** The behavior stays, and the manual names both. `saved` after a load means that the log has the whole document, and the editor may hold the last copy: a deletion looks like an expiry or a mistaken trim.
