# KW5: a subdocument's awareness kept the inherited `clientID`

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** A regression of [WB9](WB9-reopened-subdocument.md): the awareness copied the id before its replacement.
- **Fix:** The provider moves the local state to the new id.
- **Test:** `yjs-subdocuments.test.ts`.
