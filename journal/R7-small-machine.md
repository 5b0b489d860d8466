# R7: servers of 512 MiB ran out of heap

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** Every server died after 136 MB of appends.
- **Cause.** Cache sizes ignored the heap.
- **Fix.** The [memory budget](memory-budget.md) of ea84067.
- **Rerun.** Only by the test below; the first case has no script.
- **Test.** `MemoryAcceptanceTest.largestEntriesOfManyClientsAreStoredAndSurviveACrash`, on real processes.
