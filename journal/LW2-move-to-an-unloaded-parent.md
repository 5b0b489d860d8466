# LW2: `flush()` resolved without the edits of a subdocument that moved to an unloaded parent

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** The root was `saved`, and a new client lacked the edits.
- **Cause:** The editor sees only a deletion, and [retained edits](WB8-move-discards-subdocument-edits.md) did not count as unsaved.
- **Fix:** A `RemovedDocument` saves a copy to the subdocument's log, and counts as unsaved in all former ancestors. The copy is taken before the application's observers, which may destroy the subdocument.
- **Rejected:** Counting retained edits as unsaved would leave every editor `offline` that deletes a page directly after typing. The old provider cannot finish, because applications destroy it in their own listeners.
- **Failed attempt:** A page that arrived after the copy's cancellation marked it unsaved for ever. A randomized check of three editors found that.
- **Cost:** One more read of that log. If the application has deleted the log too, the unsaved edits store it again, as those of any editor do.
- **Check:** Editors that edit, move, delete, load, unload, go offline and crash on three servers failed 20 checks in 24 runs before the fix, and none in 70 runs after it.
- **Tests:** `yjs-subdocuments.test.ts`: "a flush saves the edits of a subdocument that moved to an unloaded parent", and the others that remove a subdocument.
