# R3: large subscription conditions stopped every server

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** 8,000 subscriptions with conditions of 250 KB, from a read-only token, exhausted each heap in 33 s.
- **Cause.** Subscriptions were limited by count, not by size.
- **Fix.** The [memory budget](memory-budget.md) of ea84067.
- **Rerun.** On real processes, no server died.
- **Test.** `MemoryAcceptanceTest.subscriptionsWithLargeConditionsAreRefusedAndOthersAreServed`.
