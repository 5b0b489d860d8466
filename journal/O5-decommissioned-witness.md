# O5: A decommissioned server became a witness

- **Found by:** the independent tester of the operator's tools (a model).
- **Symptom:** Two of three members died while a decommissioned server still ran. It stored new entries as a witness. Once it was stopped, `admin erase` skipped it and exited with 0, with a deleted entry on its disk.
- **Cause:** `WitnessSelector` ignored the drain state for a witness of last resort, and the controllers did not check it.
- **Fix:** A draining server is a candidate only for a shard that still has it as a target. The controllers reject a decommissioned witness, which a proposal from an older view may name.
- **Cost:** Such a shard continues on one copy, or waits under `min-replicas`, where the drained server gave it a second one. `admin undrain` makes the server available again.
- **Test:** `ErasureScenarioTest.decommissionedServerIsNoWitnessOfLastResort` and `controllersRefuseAWitnessThatWasDecommissionedAfterItsProposal`.
