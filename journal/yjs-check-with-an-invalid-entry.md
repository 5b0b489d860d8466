# One invalid entry disabled the check for a snapshot's surplus

- **Found by:** an independent tester of the Yjs provider (a model), by reading.
- **Symptom:** In a log with an entry that is no Yjs update, a snapshot with an insertion that is in no entry was `saved`.
- **Cause:** The check tolerated any surplus there, in case it came from that entry.
- **Fix:** The exception is gone. The author of a snapshot skips an invalid entry as the check does, and the entry stays in the log when the snapshot is replaced.
- **Test:** "an entry of another format does not decide the check" in `yjs-wrong-snapshots.test.ts`.
