# A4: deleted entries stayed on disk

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** 12 minutes and a restart after a delete, every entry was still in the files.
- **Cause.** Only the share of garbage triggered a rewrite.
- **Fix.** ea84067 [erases](erasure.md) them within `erasure-time`.
- **Rerun.** Only by the test below; the first case has no script.
- **Test.** `EraserTest` and `ErasureScenarioTest`.
