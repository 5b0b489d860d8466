# An abandoned connection makes an upgraded node count as outdated (open)

- **Found by:** the work on the test of [MZ1](MZ1-abandoned-generation.md), in the simulator. It was not tried on real processes.
- **Symptom:** After two controllers had lost power during an upgrade, the status named an upgraded node as outdated, and the feature level stayed at 1.
- **Cause,** inferred from a trace: `NodeVersions` keeps one connection per node. Attempts from during the outage arrive after the open one, replace it, and close.
- **Not fixed:** No fix was tried. It could keep every open connection.
- **Test:** `Level1GenerationScenarioTest.upgradeCompletesAfterAnOutageOfTwoControllers`, expected to fail.
