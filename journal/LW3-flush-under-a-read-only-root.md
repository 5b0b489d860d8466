# LW3: a subdocument's `flush()` hung under a deleted, read-only root

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** A regression of [KW4](KW4-flush-of-a-subdocument.md): it waited for an append that the token forbids.
- **Fix:** That refusal ends the wait.
- **Test:** `yjs-subdocuments.test.ts`.
