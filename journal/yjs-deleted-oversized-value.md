# A deleted value of over 10 MiB blocked all later edits

- **Found by:** an independent tester of the Yjs provider (a model).
- **Symptom:** With `gc: false`, the provider stayed `too-large` after the value's deletion, also after a reload. So did the hidden provider of an [unopened subdocument](yjs-unopened-subdocument.md), so the root's `flush()` resolved without the later edits.
- **Cause:** The sender omitted deleted content only if the document collects it, and a hidden provider's never does.
- **Fix:** An update that is still too large when its turn comes is sent without its deleted content, whatever `gc` says.
- **Rejected:** Ignoring `gc` in the earlier step, which shrinks a whole backlog. That would drop the history of a backlog which only needs splitting.
- **Cost:** The log has no earlier version with that value, or with other deleted content of its transaction.
- **The same with a quota:** The tester then showed that a value which `max-bytes` had refused was sent again after its deletion, until a reload. The sender now compares the documents after that refusal too, and sends the difference as one update. With `gc: false` or an `UndoManager` the value stays in it, since a higher quota can still save it.
- **What failed:** The first fix for the quota omitted the deleted content of the refused batch alone. A tester of it (a model) replaced a saved value twice, and both were refused. The first replacement was then appended without its content, but with its deletion of the saved value.
- **What remains:** Two successive replacements of over 10 MiB each have that effect, as they had with gc before. If both precede the first refusal of a connected provider, a `flush()` between them also resolves.
- **An attempt at that:** Omitting no deleted content while a queued transaction is too large even without its own. That kept the value of a connected provider, and its `flush()` stayed pending. It failed for replacements from before `connect()`: there Yjs has already collected the first one, and the split of the difference appends its empty item, which deletes the saved value. By reading, a reload takes that path too, so the change was dropped. The split would have to hold back every struct from that item on, without forming a part that no later deletion can shrink.
- **Tests:** "a value that a quota has refused", "a refused replacement" and "without gc, only a deleted value" in `yjs-backlog.test.ts`, and "a deleted value of 11 MiB" in `yjs-stored-changes.test.ts`. The expected failures are "if a saved value is replaced twice" and "if a value over the quota is deleted" in `yjs-backlog.test.ts`.
