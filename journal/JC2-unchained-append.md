# JC2: `appendIf` applied after two further kinds of failed predecessor

**Found by** an independent tester of the Java client (a model).

**Symptom.** A caller created a log if absent, or claimed it with a property, and called `appendIf` without waiting. The first write conflicted, and the second was stored in the rival's log, in 200 of 200 trials each. `2684925` does the same.

**Cause.** [`WriteChains`](N12-chained-appends.md) knew only appends with both an expected number and an entry.

**Fix.** An append without entries leaves its expected number. One whose condition has no number may leave any, so a later write with a number continues every incomplete one. The protocol carries one predecessor. With more, the write waits in the client for the others' outcomes.

**Rejected.** Assuming that an absent log starts at 1 is wrong after a delete. Failing every write with several predecessors would fail a correct sole writer.

**FL1.** A tester of this fix (a model) found that a future which completed during the search left an empty group, after which every write with that number threw. Only one method now removes from a group (`appendThatCompletesDuringTheNextCallLeavesItsLogUsable`).

**Cost.** An `appendIf` that follows an incomplete "create if absent" of an existing log conflicts, and succeeds when repeated. A write that waits delays its shard's later writes by one round trip.

**Tests.** `WriteTest.writeAppliesOnlyIfAllAppendsThatItContinuesDo` and `writeFailsWithAnAppendWithout*`.
