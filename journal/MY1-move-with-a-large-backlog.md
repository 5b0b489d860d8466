# MY1: a move made over 10 MiB of unsaved transactions unsavable

- **Found by:** an independent tester of the Yjs provider's fixes (a model).
- **Symptom:** After a move of a subdocument with 12 unsaved images of 1 MiB, the error stayed `too-large`.
- **Cause:** Only the encoded state was retained. The sender splits a large difference by its queue of updates, which ended with the old provider.
- **Fix:** The queue passes to the `RemovedDocument` and to the new instance's provider. The sender still verifies that it completes the log.
- **Limit:** If the new instance is connected later than its `loaded` event, its content is from before `connect()`, which one append must hold.
- **Test:** `yjs-subdocuments.test.ts`: "over 10 MiB of unsaved transactions survive a move ...".
