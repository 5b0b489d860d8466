# `compact()` refuses a whole fork of a log from 0.3.0 (open)

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** Release 0.3.0 has trimmed a document to an entry below its confirmed snapshot. Its forks open whole, but their `compact()` fails with `incomplete`, so retention never trims them. Nothing is lost.
- **Cause:** The fork's start is [`unknown`](yjs-whole-documents.md), and its inherited snapshot is unconfirmed and overlaps the retained entries.
- **Rejected:** Taking the lowest snapshot for the base if the first entry is above `createdAfter + 1`. The untrimmed fork of a recreated document [looks the same](yjs-compaction-of-a-fork.md), and there that snapshot is any editor's. Confirming a wrong deletion in it would let retention remove the last copy of the text.
- **Remaining option:** For a new fork, the server could record that the source's snapshot was confirmed.
- **Test:** `yjs-whole-documents.test.ts`, marked `test.fails`.
