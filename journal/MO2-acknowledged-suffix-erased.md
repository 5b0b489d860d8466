# MO2: a returning disk erased its last acknowledged append

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A sole member acknowledged an append and crashed. It returned intact after a salvage or `force-recovery --lost`, dropped the only copy of that entry, and the status reported nothing.
- **Cause:** Only a disk's commit position was compared with what the recovery had left out. A commit reaches the disk up to 100 ms after its acknowledgment.
- **Fix:** After a salvage without that disk, or the first recovery after a forced one, the tail of a replica or segment is compared too. The server keeps such records, and the status reports them until `accept-loss`.
- **Rejected:** Doing so after every recovery. One with a proof has left out no acknowledged record, and the third server of each power cut under load would need an operator.
- **Cost:** A server that was named in `--lost` and returns can be reported for records that were never acknowledged. Its disk equals that of the other case.
- **What remains:** If [two rolled-back disks](K1-undetected-rollback.md) gave a false proof, the late third keeps its records only if it has stored a commit beyond the recovery.
- **Test:** `UnstoredCommitScenarioTest`.
