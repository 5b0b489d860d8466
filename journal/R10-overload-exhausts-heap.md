# R10: overload exhausted the heap of backups

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** A few seconds of overload from hundreds of clients stopped five or six of six servers.
- **Cause.** Only a primary's own pending writes were limited.
- **Fix.** The [memory budget](memory-budget.md) of ea84067.
- **Rerun.** Only by the test below; the first case has no script.
- **Test.** `MemoryAcceptanceTest.overloadFromHundredsOfClientsIsAcknowledged`, on real processes.
