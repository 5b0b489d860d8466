# J2: queued edits were never saved after a compaction

**Found by** an independent tester of the browser client (a model).

**Symptom.** One editor added 40 images of 1 MB. The provider stayed `offline` with `too-large`.

**Cause.** A compaction that overtakes a provider's subscription makes it read the log again. It then discarded its queue, and sent the whole difference as one update.

**Rejected.** Splitting the difference by Yjs struct would show other editors half of a transaction.

**Fix.** The queue outlasts a read. If the difference is large, and the log with the queued updates has the whole document, the provider sends those instead.

**Cost.** A third copy of the document during that check. A provider's own compaction can still cause the second read.

**Test.** `yjs-backlog.test.ts`.
