# A missing `server-identity` failed the start

- **Found by:** an independent tester of the replication core (a model).
- **Symptom:** The server called its own files unrelated, instead of starting as a new disk.
- **Cause:** `DirectoryLayout` lacked the files `expect-wal-N`.
- **Fix:** It lists them, and `skip-unreadable-pages`.
- **Test:** `DirectoryLayoutTest.emptyVolumeAndOwnDirectoryAreAccepted`.
