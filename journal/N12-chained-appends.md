# N12 and D15: a chained `appendIf` applied after its predecessor had failed

**Found by** an independent tester of the Java client (a model). D15 came from an earlier review.

**Symptom.** Editor A called `appendBatchIf(0, [A1, A2])` and `appendIf(2, A3)` without waiting. Between the calls, editor B called `appendIf(1, B2)` on the same client. The log became `[B1, B2, A3]` in 200 of 200 trials. D15 is the opposite: B's correct `appendIf(k)` conflicted, because it was chained to A's stale `appendIf(k - 1)`.

**Cause.** The client kept one incomplete append for each resulting last entry number, so B2 replaced A's batch as the predecessor.

**Failed attempt.** Removing the implicit chain ended D15. But then every `appendIf` applied after a failed predecessor whenever a rival's entry made its number right, which breaks the documented promise and silently damages the documents of existing programs.

**Fix.** `WriteChains` keeps all incomplete appends for each number. Two appends with the same resulting number cannot both apply, so a write that continues both is sent with a predecessor that cannot have been applied, and conflicts. Conditional trims and deletes follow the same rule.

**D15 cannot be fixed by default.** The log ends at 1, and the client gets `appendIf(0)` and then `appendIf(1)`. If one writer made both calls, the second must fail. If two editors did, it should succeed. The calls are identical. The calling thread is no evidence, since callbacks share the loop and one writer may move between the threads of a pool. The client takes the outcome that has no effect and can be repeated. We rejected reporting it as `RejectedException`, which would break every loop that retries on `ConflictException`. Where the caller is known, D15 is fixed: a pipeline never continues another caller's append, and the HTTP API, whose one client serves unrelated users, sets `chainConditionalWrites(false)`.

**Cost.** A writer that resends its edits from within a conflict's callback, while its earlier calls are incomplete, gets further conflicts until those have completed.

**Tests.** `WriteTest.writeFailsIfEitherOfTwoPossiblePredecessorsDoes`, `conditionalWritesFailWithTheAppendThatTheyContinue` and `pipelineDoesNotContinueTheAppendOfAnotherCaller`. The conflict of D15 is now a `PredecessorFailedException`, which names the failed append: `conflictThatFollowsFromAnotherCallNamesThatCall`. `gemlog verify` checks chained `appendIf` calls again.
