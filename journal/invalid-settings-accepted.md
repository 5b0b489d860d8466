# Settings that cannot work were accepted

**Found by** an independent tester of the guards (a model), by reading. A node started with a timeout or window of 0, with `min-replicas` above the three copies of a shard, or with a key that its file set twice, of which the last won silently.

**Fix.** Each ends the command with status 2 and a message that names the setting. Delays, leases, caches and `disk-reserve` may still be 0, and a repeated line with the same value is accepted.

**Tests.** `UsageTest.zeroTimeoutOrWindowIsRefused`, `minReplicasAboveThreeIsRefused` and `SettingsLoaderTest.errorsNameTheKeys`.
