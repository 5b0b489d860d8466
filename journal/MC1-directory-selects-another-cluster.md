# MC1: `--directory` selected another cluster on the same ports

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** While one local cluster was stopped and a second had its ports, commands for the first read, deleted from and drained the second. `2684925` does the same.
- **Cause:** The commands took only the addresses from the directory.
- **Fix:** They also send its cluster id, which the nodes compare. `AdminClient` accepts one for that.
- **Test:** `OperatorCommandsTest.directoryOfAStoppedClusterSelectsNoOtherOnItsPorts`.
