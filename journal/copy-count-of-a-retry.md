# A retry reported two copies for a write that had three

- **Found by:** an independent tester of the promises (a model), [within a minute after an outage](promise-check.md). The manual was then changed to "a lower bound".
- **Cause:** A receipt did not record its copy count, so a retry reported the smallest copy set since the shard was last at full strength. A first fix kept the counts in the primary's memory, which the next primary lacked.
- **Fix:** Each stored outcome has two bits for the count of its commit. A `CopyCount` record sets the number for the later receipts, and corrects those that are still uncommitted. A new primary uses one as the first record of its epoch if the number differs. After a reconfiguration, it appends one with the next write, or just before a pending one commits.
- **What a retry reports:** That count, but at least the copies that every record has by now, and at most the size of the current configuration. A write that a new primary finds uncommitted gets that primary's count. No server can know whether the failed one had committed it too.
- **Tests:** `RetryCopyCountScenarioTest` and `ClientSessionsTest.outcomesKeepTheCopyCountOfTheirCommit`.

## Options

| Option | Verdict |
|---|---|
| The backups note the counts in memory | By reasoning: lost by a restart and a transfer, and a backup cannot tell under which version a commit was made. |
| A record at every change of the count | Built. It raised the floor of an idle sole member, so a former member could no longer replace it. Five scenarios failed. |
| Commit nothing until every copy has the record | Built. A removal then needed one more round trip, which `removalCommitsPendingAppendWithoutFurtherTraffic` forbids. By reading, it also deadlocks a backup that has no memory for the pending records until some commit. |
| Always append it just before the commit | Built. It then trailed the first write after the change. A backup that lost power at that instant no longer reached the floor, which `recoveryWaitsForEveryRunningServer` showed. |
| **Rely on the order of the stream** | Chosen. The record is sent before any commit point that needs it. |

## A regression

An independent tester of this fix (a model) got a first acknowledgment with three copies for an entry on two servers. A response was due at the shard's last record, which was now the `CopyCount` after the write. A proxy delayed that record until a witness had arrived, and the response took the count of its commit. A response is now due at its own record. `firstResponseAfterAChangeDoesNotReportTheCountOfALaterCommit` failed before.

## What remains

A backup can still learn of the commit first: if it has discarded its stream for lack of memory, or if the stream restarts, which names the commit point before the records. If the primary fails before that backup has the record, the writes that were pending at the change keep the previous count. That is one too low after a rise. After a fall it shows, as one too high, only if the count has risen again before the retry. The expected failure `retryReportsThreeCopiesIfTheNextPrimaryMissedTheChangeOfTheCount` shows a restarted stream after a rise; the other cases are from reasoning.

## Cost

- One record for each change of the count in a shard that is written to, with about 10 bytes for each pending write. A failover with a witness changes no count.
- Format 4 gains a record type and the two bits. Outcomes of earlier releases have no count, and report the smallest set as before.
