# LW2: `flush()` resolves without the edits of a subdocument that moved to an unloaded parent

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** The editor sees only a deletion, and [retained edits](WB8-move-discards-subdocument-edits.md) do not count as unsaved.
- **Still open:** No fix has been tried. The old provider could finish its appends, which would recreate a log that was deleted with its subdocument.
- **Test:** One of `yjs-subdocuments.test.ts` is expected to fail.
