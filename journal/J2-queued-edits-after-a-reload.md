# J2: queued edits were never saved after a compaction

**Found by** an independent tester of the browser client (a model).

**Symptom.** One editor added 40 images of 1 MB. The provider stayed `offline` with `too-large`.

**Cause.** A compaction that overtakes a provider's subscription makes it read the log again. It then discarded its queue, and sent the whole difference as one update.

**Rejected.** Splitting the difference by Yjs struct would show other editors half of a transaction.

**Fix.** The queue outlasts a read. If the difference is large, and the log with the queued updates has the whole document, the provider sends those instead.

**Z2.** A tester of this fix (a model) found that the queue was still discarded at 100,000 updates. That limit is gone. It was also discarded after an oversized update, so over 10 MiB of edits behind one stayed unsaved. The queue now stays, and `omitDeletedContent` encodes the range of that update again, without what the user has deleted. A difference that fits one append is still preferred, because readers then see no intermediate state.

Each reload also started another compaction, which caused the next reload: 12 snapshots for 40 edits of 200 KB. Compaction now waits until the log is loaded, which leaves 4.

**Cost.** The queue grows with the unsaved edits. A third copy of the document during that check. A provider's own compaction can still cause the second read.

**Test.** `yjs-backlog.test.ts`.
