# LW6: a subdocument is `saved` before its deleted root is stored again

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** The fix of [KW4](KW4-flush-of-a-subdocument.md) covers only `flush()`.
- **Still open:** No fix has been tried.
- **Test:** One of `yjs-subdocuments.test.ts` is expected to fail.
