# K50: acceptance tests asserted a copy count on a busy machine

`SecurityAcceptanceTest` once saw two copies, because a server was silent for 416 ms. That removal is promised, so the test asserted the machine's speed. It and `DescriptorLimitAcceptanceTest` now run with failure timers of 30 s, and still demand three copies.

False removals at default settings are tested in simulated time: `NoisyClusterScenarioTest.restartAndLargeAppendsRemoveNoOtherServer` and `brieflyLateServerCostsNoCopy`. The simulator has no TLS and no descriptors, so a pause of under 30 s that only those cause is no longer caught.
