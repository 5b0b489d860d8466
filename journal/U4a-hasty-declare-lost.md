# U4a, K4: the status advised `declare-lost` after a power cut, and it was final

**Found by** the check of [staggered power cuts](staggered-power-cuts.md). K4 was a documented limit.

**Symptom.** Four of six servers were killed. Within 5 s the status named `declare-lost`. After that command and the return of all four intact disks, 6 of 60 logs, with 87 acknowledged entries, stayed blocked for a salvage.

**Cause.** The advice ignored how long a server had been absent. The controllers forgot a disk that was declared lost.

**Fix.** The status advises starting the server, and names `declare-lost` only after `repair-delay`. For damaged data it does so only if no stopped server of the shard may have a copy. A declared disk is remembered like [any absent one](returning-disks.md), and trusted if it returns intact. The same run now loses nothing and needs no command. A reviewer (a model) found that the advised `admin wait` failed at once; it now waits.

**Cost.** `declare-lost` can no longer withdraw trust from a disk that passes every check. Empty that disk instead.

**What remains.** After a salvage or a reopening without it, the returning disk only keeps its entries, and the status reports them.

**Tests.** `ControllerTest.reportsBlockedShardsUntilTheirDisksAreDeclaredLost`, `RecoveryScenarioTest.membersThatWereDeclaredLostReopenTheShardIfTheyReturnBeforeASalvage`, `RulesTest.trustsADiskThatWasDeclaredLostOnlyIfItReturnsIntact`.
