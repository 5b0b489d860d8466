# FL2: with full disks, shards stayed blocked after a restart

- **Found by:** an independent tester of the fix of [E1](E1-isolated-sole-member.md) (a model), which caused it.
- **Symptom:** After a restart of full servers, 13 to 24 of 40 logs could be neither read nor deleted.
- **Cause:** The proposer names no full server as a witness, but the guard waited for any server that the configuration named, in any incarnation.
- **Fix:** A draining or low-disk server counts only as a running member of a shard that is not fenced. A proposer leaves such a member out only if it has failed.
- **Cost:** Beside only such servers, an isolated one may recover a shard alone.
- **Test:** `FullDiskScenarioTest.fullServersRecoverAfterExchangingSpaceReports`.
