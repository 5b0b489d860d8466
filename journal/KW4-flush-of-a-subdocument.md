# KW4: a subdocument's `flush()` resolved before its deleted root was stored again

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** The fix of [WB3](WB3-deleted-document-with-subdocuments.md) made only the root wait.
- **Fix:** A flush also waits for its ancestors' checks and restorations.
- **Test:** `yjs-subdocuments.test.ts`.
