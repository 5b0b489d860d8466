# L1: a shard stopped while most disks stalled

- **Found by:** a developer (a model), in the simulator.
- **Symptom:** With two of three disks stalled, the third server committed nothing. Every 5 s it removed both others and added them again.
- **Cause:** A server quarantined itself only if most peers' disks advanced, so both seemed healthy.
- **Fix:** One peer that has advanced for `sole-stall-timeout` suffices.
- **Failed attempt (I1):** At first it sufficed that a peer advanced at one instant. An independent tester of the change (a model) showed that the first disk to resume after a shared stall then quarantined all others.
- **Tests:** `NoisyClusterScenarioTest.removesNobodyWhenOneDiskResumesFirstAfterALongStall`, `SoleMemberScenarioTest.WithStalledBackups`.
