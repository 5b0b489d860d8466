# A power loss could remove all offline edits

- **Found by:** a review of the journal (a model).
- **Symptom:** IndexedDB was written with `relaxed` durability. Under `strace`, Chromium synced its files neither during 5 s of offline typing nor in the 10 s after it, so only the kernel's write-back bounded the loss.
- **Cause:** [Strict writes had lost more](library-assumptions.md): one for each edit queues behind the disk, and an unload aborts the queue.
- **Fix:** Each change is still written at once and relaxed. Those that are unsaved a second later are written again in one strict transaction, so at most one a second waits for the disk. A checkpoint is strict at once, because it replaces durable records. An offline provider with changes calls `navigator.storage.persist()`.
- **Result:** The same 5 s of offline typing caused six calls of `fdatasync`, the last 0.1 s after the run's last edit had returned. Typing online caused none. No power was cut.
- **Rejected:** An empty strict transaction after the relaxed ones. The standard promises only the changes of that transaction.
- **What no page can fix:** An edit exists before its sync ends, so a power loss can always remove the last one. A browser may refuse `persist()`, as Chromium did for a new profile's page on `127.0.0.1`, and may then evict all of the origin's storage. Such edits have never shown as `saved`.
- **Strict for every edit, considered again:** At 20 edits a second, Chromium committed a strict write in 2 ms in the median and at most 6, against 1 and 3 for a relaxed one, in three runs of 100 on a VM's disk. So a fast disk would shorten the second to milliseconds. It was not adopted. The limit would remain, since Yjs shows an edit synchronously and IndexedDB has no synchronous commit. Each keystroke would sync the disk, and on a slow one the writes would queue again, where only a `pagehide` saves them, and a crash of the page does not.
- **Cost:** An edit that stays unsaved for a second is written twice. Firefox asks the user about `persist()`.
- **Test:** "each offline edit is written with strict durability" in `yjs-stored-changes.test.ts`.
