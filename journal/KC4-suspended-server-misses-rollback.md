# KC4: a suspended primary kept serving the history before a rollback

- **Found by:** an independent tester of the fix of [GS2](GS2-running-server-after-rollback.md) (a model).
- **Symptom:** A primary's machine was suspended while all other disks were rolled back. It resumed, and its reads returned entries that the cluster had replaced.
- **Cause:** It fetched the whole view only after 3 s without a leader, and its monotonic clock had stopped. The next delta lacked the shard. A replica also ignored another history's configuration if the versions were equal.
- **Fix:** It fetches the whole view if its connection to the leader is newer than its last contact with one, since a rollback ends every such connection. A replica halts its server at a configuration with another branch and no higher version.
- **Cost:** One whole view after a reset of the connection to the leader.
- **Test:** `PartialRollbackScenarioTest.primaryWhoseClockStoppedDuringTheRollbackHalts`.
