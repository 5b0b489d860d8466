# Servers with several partitions halted when clients connected

**Found by** an independent tester of recovery (a model), minutes after [saves went first](saves-first.md). It was in no release.

**Symptom.** With `--partitions 2` on a busy machine, servers halted with `NoSuchElementException` in four of four clusters, without any fault.

**Cause.** To stay responsive behind thousands of clients, the loop serves its peers and runs its tasks when Netty has finished reading a client's socket. A partition adopts a channel in a task, and fires that same event itself. The nested round ran the remaining tasks, and the outer one then found its queue empty. A comment stated the rule, and nothing enforced it. All measurements had used two cores, and so one partition.

**Fix.** The loop knows whether the selector is running and whether a callback is, and serves peers there only between two sockets.

**Test.** `NodeConnectionsTest.taskThatCompletesAReadRunsNoOtherTask`.
