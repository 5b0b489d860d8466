# A scenario waited two minutes for a sole member

- **Found by:** the project's tests, on commit f8c40be.
- **Symptom:** `DiskScenarioTest.backupStopsAtFailedSyncAndRejoinsWithDurableData` timed out. On 3182dba it passed with its own seed, and failed in 155 of 200 runs with other seeds.
- **Cause:** The test's helper, not the product or `SoleMemberGuard`. The test cuts the power of all servers and empties two disks, and they start again within 20 ms. Until a new process has registered, the view and the status still show the old ones at full strength, so `recoverCluster` returned at once. The test then switched off the only server with data, and expected an empty one to serve. That one rightly waited.
- **Fix:** `recoverCluster` also waits until no member is a process that was powered off. No assertion, limit or seed changed. All 200 runs pass.
