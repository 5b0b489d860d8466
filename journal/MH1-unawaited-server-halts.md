# MH1: a forced recovery halts a spare server that saw a later decision (open)

- **Found by:** an independent tester of recorded histories (a model).
- **Symptom:** Only a spare server had seen the last decision, and it was cut off during `admin force-recovery`. It halts with an `IllegalStateException` when it reconnects. No entry is affected, and it works after a restart.
- **Cause:** The recovery awaits only the servers of the adopted view, and skips versions only in the shards that it fences. The others keep a version below the one that the spare has installed.
- **Not fixed:** Skipping versions in every shard would leave the same halt after a lost change of the epoch, and skipping epochs would restart every primary. Neither was tried.
- **Test:** `UnawaitedServerScenarioTest`, expected to fail.
