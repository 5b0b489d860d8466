# MS5: a server counts its own file `salvages` as unrelated

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** After a salvage and the loss of `server-identity`, the start is refused until that file is moved away.
- **Cause:** The pattern in `DirectoryLayout` lacks the name.
- **Fix:** The pattern has it.
- **Test:** `DirectoryLayoutTest.recordOfSalvagesIsAccepted`.
