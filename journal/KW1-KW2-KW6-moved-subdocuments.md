# KW1, KW2, KW6: the fix of WB8 missed three cases of a move

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** A move to another parent still lost unsaved edits (KW1). Nested subdocuments got no provider, a regression (KW2). A pending `flush()` failed (KW6).
- **Cause:** The edits were restored only under the old parent, and before the application's listeners had run. The flush waited for the destroyed provider.
- **Fix:** The root restores them in its whole tree after the transaction, and the flush continues with the new instance.
- **Tests:** `yjs-subdocuments.test.ts`.
