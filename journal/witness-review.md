# Review of witnesses and recovery

## Problem

Witnesses, fenced recovery, returning disks, the memory budget, full disks and erasure were built at the same time, and each was tested alone. This review read their combinations against the promises. Each fault below failed as a scenario before its fix.

## Faults

| Fault | Cause | Fix | Rejected |
|---|---|---|---|
| Disks with a lost commit rejoined as members, and no loss was reported | A holder on an empty disk counted as heard, so the recovery recorded no tail. Its real disk returned later. | Record the tail unless every holder has its disk | |
| A removed server never caught up, even after a restart | Its uncommitted records filled `max-unflushed-bytes`. Only a transfer releases them, and each page waited for memory. | A page waits only while a flush is pending | Discarding those records: they may be the third copy of acknowledged appends |
| A shard refused appends although its members had space | A full witness stayed, and no delete shrinks a segment | Remove it, unless `min-replicas` needs it | Trimming segments: a recovery needs every record |
| A shard stayed fenced while one disk was stalled | That server had the highest tail in memory, so all others deferred to it | It sends no inventory after `sole-stall-timeout` | Ignoring failed peers at the receiver: lost heartbeats would then block a recovery |
| A witness kept its segment at full strength, and `admin erase` timed out | A change of targets restored full strength, and only a proposal clears the copy sets | The primary proposes its members again | Clearing them with the targets: placement does not know that the members still run |
| A subscriber was told that a lost entry was trimmed | A salvage marked lost entries only in a log that existed before the gap | Mark them in any log | |
| A witness sent a malformed acknowledgment | It repeated its last acknowledgment before it had sent one | Wait for the first sync | |
| A learner ran out of space, and could not start again | An oversized memtable counted as `memtable-size`: 64 KiB for 265 KiB. The fix for full witnesses changed a test's timing and exposed it. | Count all unflushed bytes | |

Wrong guesses: the largest batches pass through a segment and a restart unharmed, and a stall of all disks under overload ended without a deadlock in four cluster shapes.

Not fixed: the uncommitted records of a replaced witness occupied memory until its segment was dropped, which later [caused a deadlock](inherited-records.md). More than 2^23 consecutive lost entries appeared as a trim, since a salvage stored one byte for each. Several such changes would have needed a terabyte for the gap that `accept-loss` leaves. A gap is now one entry that holds its range.

## Changed fault tests

| Change | Verdict |
|---|---|
| The loss budget tests every copy set | Weaker: it withheld faults that an intact member makes harmless. Restored; seeds 0 to 699 pass. |
| A salvage may end a subscription with any error | Weaker. Now only as sealed or trimmed. |
| Random salvages compare entries only | Weaker. The members' log states are compared again. |
| The recovery rules moved to `CompletenessProofTest` | It lost the clean shutdown of a later incarnation. `UncleanRestartScenarioTest` has it, at both feature levels. |
| A wait of 4 s in every replaced history | Weaker. Only copies of running nodes need it, as documented. |
| The delayed first Yjs update | Its replacement has no delayed update. Restored. |
| Incomplete HTTP bodies are sent concurrently | Weaker: the small append could precede them. It now repeats until the last body is refused. |
| The stock clients run against `-XX:MaxRAM=512m`, a heap of 307 MiB instead of 256 MiB | Weaker, and not restored. It is the documented minimum. With 256 MiB, 5 of 35 tests failed in one run, the new burst of 8 MiB updates among them. |
