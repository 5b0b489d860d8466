# A restarted witness blocked its shard

- **Found by:** an independent tester of leads from the code (a model).
- **Symptom:** A backup's disk stalled, a member crashed, and a witness was appointed. Primary, backup and witness then crashed before any commit. The witness and the first member returned, but the shard waited for one of the other two.
- **Cause:** A recovery relies on a witness alone only if that knows that a primary has [stored its appointment](spare-servers.md#telling-the-witness). It kept this in memory.
- **Fix:** It is a field in the header of the segment. Earlier releases ignore it, and a segment without it is treated as before.
- **The model:** `reboots.pml` needed no change. Its `established_witnesses` survive every restart, so it has always checked this rule, and the code was stricter. `controller-reboots`, `ESTABLISHED_WITNESS` and `STORED_APPOINTMENT` were run again.
- **Rejected:** A record in the segment, which would shift its sequences against the shard's.
- **Cost:** One small entry in the witness's write-ahead log for each appointment. Nothing waits for it.
- **Test:** `RestartedWitnessScenarioTest`, which also shows that a witness that was not told still waits, unless the returning member's disk is [provably complete](unreached-witnesses.md).
