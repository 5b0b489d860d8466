# K14: an incremental export mixed two histories

**Found by** a review of the documented limits (a model). After a cluster had reused entry numbers, `backup export` succeeded, and the snapshot held old entries followed by new ones.

**Cause.** The export compared only first and last entry numbers.

**Fix.** It compares each log's last exported entry, with its timestamp, with the cluster's. If the cluster has trimmed that entry, the snapshot keeps no old entry either. A bootstrap id in the manifest would have missed a rollback, and the backups that already exist.

**Cost.** One read of an entry in the cluster and one of a frame in the backup, for each log and export. The last frame of a log now has an extent of its own, within the same format; for a log that an earlier version exported, the whole last extent is read until the log grows. Servers of protocol version 1 restart a TTL for that read.

**Test.** `BackupCommandTest.exportRefusesAClusterThatHasReusedNumbers`.
