# L1: a shard stopped while most disks stalled

- **Found by:** a developer (a model), in the simulator.
- **Symptom:** With two of three disks stalled, the third server committed nothing. Every 5 s it removed both others and added them again.
- **Cause:** A server quarantined itself only if most peers' disks advanced, so both seemed healthy.
- **Fix:** After `sole-stall-timeout`, one advancing peer suffices. A stall of all disks still removes nobody.
- **Test:** `SoleMemberScenarioTest.WithStalledBackups`.
