# A server that restarted on a smaller machine ran out of heap

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A server that was first started with 8 GiB has five partitions for good. With 512 MiB, it ran out of heap under appends of 1 MiB.
- **Cause:** Each partition got the minimum of every share, 141 MiB in all, whatever its part of the budget.
- **Fix:** The minimums apply to the server, and its partitions divide them. An idle share admits any one message, so every legal request still passes.
- **A wrong first version** divided the clients' buffers too. It passed with entries of 1 MiB, but acknowledged none of 10 MB, because a frame is charged in parts. Each partition now keeps 16 MiB for them, and five stored 705 MiB of such entries with 512 MiB.
- **Rejected:** Refusing the start, which leaves no way to move the data off such a machine. One account for all loops, which puts shared counters on the path of every append.
- **Cost:** Only with a budget below 181 MiB for each partition, which no automatic count has: smaller caches, memtables and index. The frames in flight still grow with the count. More than five partitions on 512 MiB were not run.
- **Test:** `MemoryShareTest.sharesOfAllPartitionsFitASmallHeap`.
