# K39: backups kept idle logs from expiring

**Found by** a review of the documented limits (a model). `backup verify --compare` restarted every TTL, and failed a correct restore once a log had expired.

**Fix.** A `Read` of protocol version 2 can leave the TTL running, and both commands use that. A comparison accepts a deleted log if it has a TTL or its expiry time has passed. A restore writes the lifecycle properties together and last: an expiry in an earlier write deleted the log, and the next write recreated it without an expiry. An independent tester of the operator's tools (a model) found that as O2.

A failover and a restore still restart a TTL, as documented: access times are not stored, and a log must never expire early.

**Tests.** `BackupCommandTest.exportAndComparisonLetLogsExpire` and `restoredLogThatHasExpiredStaysDeletedAndComparesEqual`.
