# Witnesses that no stream had reached blocked a recovery

- **Found by:** a developer (a model), in a [sweep of cuts](spare-servers.md#telling-the-witness).
- **Symptom:** A primary replaced both backups by witnesses, and was cut from those too. Five connected servers could not recover the shard. It continued on two copies, or waited if the primary had failed.
- **Cause:** A proof needed a bound from a current copy, and a witness without a segment is none.
- **Fix:** A provably complete disk from *each* copy set is a proof too. Every commit is on all servers of one set, so such a disk has whatever its set has committed, which for these witnesses is nothing. Each responder has stored the fence, so no set can commit any more, and rebooted controllers await a responder whichever of the versions they return to.
- **Precautions:** The rule does not apply after an adoption, whose sets may be incomplete, with a damaged segment, or below the tail of an earlier recovery, since a holder may have dropped records that disagreed with it.
- **Tests:** `UnreachedWitnessesScenarioTest`, of which two cases failed before. `recovery.pml` and `reboots.pml` have the rule, and the former violates P1 if only the current set needs a responder (`EVERY_COPY_SET`).
