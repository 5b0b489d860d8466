# A deleted value of over 10 MiB blocked all later edits

- **Found by:** an independent tester of the Yjs provider (a model).
- **Symptom:** With `gc: false`, the provider stayed `too-large` after the value's deletion, also after a reload. So did the hidden provider of an [unopened subdocument](yjs-unopened-subdocument.md), so the root's `flush()` resolved without the later edits.
- **Cause:** The sender omitted deleted content only if the document collects it, and a hidden provider's never does.
- **Fix:** An update that is still too large when its turn comes is sent without its deleted content, whatever `gc` says.
- **Rejected:** Ignoring `gc` in the earlier step, which shrinks a whole backlog. That would drop the history of a backlog which only needs splitting.
- **Cost:** The log has no earlier version with that value, or with other deleted content of its transaction.
- **The same with a quota:** The tester then showed that a value which `max-bytes` had refused was sent again after its deletion, until a reload. A refused batch now loses the deleted content that the document collects. With `gc: false` it keeps that, since a higher quota can still save it.
- **Tests:** "a value that a quota has refused" and "without gc, only a deleted value" in `yjs-backlog.test.ts`, and "a deleted value of 11 MiB" in `yjs-stored-changes.test.ts`.
