# MO1: an interrupted forced recovery later replaced a working group

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The servers lost power during `admin force-recovery`, and its controller soon after. The two other controllers returned, and the cluster worked. When the third returned, every server halted, and 10 of 24 logs lost an entry and reused its number.
- **Cause:** The new generation existed on one controller's disk before any server had stored it. Nothing stopped the earlier group, and the higher generation always wins.
- **Fix:** The coordinator forms the group only after every server that showed a view has stored the generation in its file `arbiter`. Those then refuse the earlier group as arbiters. A leader that needs no arbiter refuses all commands once a server shows it a later generation. A repeated recovery takes a generation above the stored ones.
- **Rejected:** Preferring the group with more decisions. Servers may have acted on either.
- **Cost:** One round trip and sync for each recovery. After an attempt that some server has stored, the command must be completed even if the missing controllers return. A server with a stalled disk must be stopped first.
- **What remains:** Some cases at feature level 1; see [MG1](MG1-generation-at-level-1.md).
- **Tests:** `InterruptedForcedRecoveryScenarioTest`, and the model's rules `GENERATION_FENCE` and `GENERATION_CHECK`.
