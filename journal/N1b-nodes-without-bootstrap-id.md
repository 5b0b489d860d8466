# N1b: upgraded nodes without a bootstrap id disturbed a later cluster

**Found by** a review of the fix for [N1](N1-earlier-bootstrap.md) (a model), and shown in the simulator.

**Symptom.** A controller with a log of feature level 1 met a cluster that had been bootstrapped again. It discarded its log and joined, or, with a higher generation, stopped the group. A server of level 1 that kept running made the new leader refuse all commands.

**Cause.** The id 0 stood for both an empty disk and level 1, and matched every cluster.

**Fix.** An id that was drawn at a bootstrap is odd, and one drawn in an upgrade is even. A node with state of level 1 now refuses an odd id. A server may connect before the bootstrap, so its `Hello` carries its incarnation, and such a cluster refuses a registered server that names no id.

**What remains.** Two clusters that both began at level 1 have nothing that tells them apart, except for the disk ids that level 2 remembers.

**Tests.** `Level1BootstrapScenarioTest`; the remaining case is expected to fail.
