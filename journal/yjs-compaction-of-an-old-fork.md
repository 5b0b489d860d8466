# `compact()` refused a whole fork of a log from 0.3.0

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** Release 0.3.0 had trimmed a document to an entry below its confirmed snapshot. Its forks opened whole, but their `compact()` failed with `incomplete`, so retention never trimmed them. Nothing was lost.
- **Cause:** The fork's start is [`unknown`](yjs-whole-documents.md), and its inherited snapshot is unconfirmed and overlaps the retained entries.
- **Fix:** A new fork of a confirmed snapshot is [`trimmed`](log-start.md). For the others, `compact()` reads the retained entries once more, without the snapshot. If they depend on content that only the snapshot has, the log was trimmed, and that snapshot is its base.
- **Rejected:** Taking the lowest snapshot for the base if the first entry is above `createdAfter + 1`. The untrimmed fork of a recreated document [looks the same](yjs-compaction-of-a-fork.md), and there that snapshot is any editor's. Confirming a wrong deletion in it would let retention remove the last copy of the text.
- **Cost:** One more read in the first compaction. Until a retained edit depends on a trimmed one, which the next edit of older text does, the two cases still look the same, and `compact()` refuses.
- **Test:** `yjs-whole-documents.test.ts`.
