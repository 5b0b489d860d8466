# D12: imported numbers near 2^62 corrupted the index

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** Deleted entries returned.
- **Cause.** The index packs entry numbers into fewer bits.
- **Fix.** ea84067 refuses an import above 2^52.
- **Rerun.** Only by the test below; the first case has no script.
- **Test.** `WriteOperationTest`.
