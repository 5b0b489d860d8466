# N1b: upgraded nodes without a bootstrap id disturbed a later cluster

**Found by** a review of the fix for [N1](N1-earlier-bootstrap.md) (a model), and shown in the simulator.

**Symptom.** A controller with a log of feature level 1 met a cluster that had been bootstrapped again. It discarded its log and joined, or, with a higher generation, stopped the group. A server of level 1 that kept running made the new leader refuse all commands.

**Cause.** The id 0 stood for both an empty disk and level 1, and matched every cluster.

**Fix.** An id that was drawn at a bootstrap is odd, and one drawn in an upgrade is even. A node with state of level 1 now refuses an odd id. A server may connect before the bootstrap, so its `Hello` carries its incarnation, and such a cluster refuses a registered server that names no id.

**Second symptom.** An upgraded cluster that was still at level 1 accepted a server's disk of an earlier bootstrap, and could serve its entries. The check of disk ids was off at that level, because the frozen rules remember only a server's latest disk.

**Second fix.** The controllers now keep [replaced disks](M2-upgrade-on-empty-directories.md) at level 1 too, so the same check applies at both levels.

**Cost.** A disk that was replaced before the last snapshot of a 0.1.0 controller is unknown, and is refused like a foreign one. Its files stay unchanged. A leader that still runs 0.1.0 checks nothing, so upgrade the controllers first.

A server cannot make up for that leader. Its disk names no bootstrap, the view has no disk ids, and the leader answers a foreign disk exactly as it answers the server's own earlier one: with a new incarnation and no trust. The first must stay out, and the second must join, since it may hold the last copy.

**Tests.** `Level1BootstrapScenarioTest`. `Level1DiskHistoryTest.rulesOfVersion1RefuseADiskOfAnotherBootstrap` is expected to fail.
