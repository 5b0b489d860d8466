# After a rollback of all controllers, one recovered shard halts the late servers (open)

- **Found by:** an independent tester of the recovery's fixes (a model), on real processes.
- **Symptom:** Three of five servers crash, and the other two continue most shards. All nodes reboot, and the controllers return with disks from before the crash. The three servers start first and recover the one shard that only they hold. The two others then halt at every start, and 19 of 24 logs stay blocked. Their files are unchanged. The forced recovery asks for `--lost`, which would give up the only current copies.
- **Cause, by reading:** `RollbackCheck` stops a server whose stored view has the controllers' index or a higher one, and lacks a recovery of any shard, also of one that it does not hold.
- **Not attempted:** Checking only the server's own shards is not enough. The forced recovery would then adopt the late view as a whole, and discard the recovered shard's later configuration. It must merge the two views shard by shard, with their splits, and that needs the model of the reboots first.
- **Test:** `LateServerScenarioTest`, an expected failure.
