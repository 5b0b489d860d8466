# MG1: MO1 remained during an upgrade (partly open)

- **Found by:** an independent tester of the fix of [MO1](MO1-unfenced-generation.md) (a model).
- **Symptom:** At feature level 1, a forced recovery was interrupted, and the two other controllers repeated it. The first controller returned and replaced their group. 10 of 24 logs lost an entry.
- **Cause:** No server stored the generation at that level, so the second recovery took a lower one.
- **Fix:** Every responding server that is upgraded stores it. The second recovery then takes a higher one.
- **Cost:** An attempt that is abandoned at level 1 must be repeated once the cluster reaches level 2.
- **What remains:** A server of 0.1.0 stores nothing and a controller of 0.1.0 reads nothing, so the case remains if no server is upgraded, or if such a controller repeats the recovery. It also remains if the earlier group restarts by itself, as four of five controllers can. Its leader cannot tell a stored generation from one of an earlier bootstrap, since level 1 has no bootstrap id. Honoring it anyway was not tried.
- **Test:** `Level1GenerationScenarioTest`; the case without an upgraded server is expected to fail.
