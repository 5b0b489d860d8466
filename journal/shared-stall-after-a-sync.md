# A stall of all disks removed healthy members

- **Found by:** a developer (a model), when [S2](S2-low-packet-loss.md) changed the timing of a simulated test.
- **Symptom:** After all disks had stalled for 5 s, a primary removed its backups.
- **Cause:** It had synced a record just before the stall, and they had not, so their streams counted as stalled.
- **Fix:** A stream's stall does not grow while the primary's own disk has stalled for `stall-timeout`.
- **Test:** `NoisyClusterScenarioTest.removesNobodyWhenOnlyThePrimarySyncsARecordBeforeASharedStall`.
- **Measured:** On real processes, a stall of 9 s causes no reconfiguration. On 89f3e25, the primary removed both backups.
