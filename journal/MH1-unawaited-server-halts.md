# MH1: a forced recovery halts a spare server that saw a later decision

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** Only a spare server had seen the last decision, and it was cut off during `admin force-recovery`. It halts with an `IllegalStateException` when it reconnects. No entry is affected, and it works after a restart.
- **Cause:** The recovery awaits only the servers of the adopted view, and skips versions only in the shards that it fences. The others keep a version below the one that the spare has installed.
- **Fix:** In the first view of a new generation, a server that is no member replaces a replica whose configuration does not lead to the adopted one, and keeps the data, as a restart would. That includes an equal version with other contents, which it used to ignore.
- **Rejected:** Skipping versions in every shard would leave the same halt after a lost change of the epoch, and skipping epochs would restart every primary.
- **Test:** `UnawaitedServerScenarioTest`, which failed before.
