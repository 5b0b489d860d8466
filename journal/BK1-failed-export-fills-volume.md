# BK1: a failed export kept the backup volume full

- **Found by:** an independent tester of backups (a model).
- **Symptom:** After one large log had filled the volume, every later export failed, also once that log was deleted.
- **Cause:** An export truncated a shard's files only when it reached that shard, and earlier shards failed first.
- **Fix:** It discards the interrupted work of all shards before its first write.
- **Cost:** It opens each data file once more.
- **Test:** `InterruptedExportTest`.
