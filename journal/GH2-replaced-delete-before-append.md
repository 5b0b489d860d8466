# GH2: a salvage without a boundary applied replaced records

- **Found by:** an independent tester of the fix of [GH1](GH1-salvage-undoes-delete.md) (a model).
- **Symptom:** A deposed primary held a delete or trim and then an append. The controllers crashed just after the failover, the successor acknowledged other writes, and two disks were lost. The salvage removed an entry that had three copies.
- **Cause:** The surviving disks equaled those of a history in which both records were acknowledged.
- **Fix:** A new primary accepts no write until the controllers have its boundary. An unrecorded epoch has then contradicted no record, so applying all of them is a valid outcome of their unknown writes. That also keeps an acknowledged delete, which the salvage used to undo. The takeover marks the ended epoch, to tell this state from one that an earlier version left.
- **Failed attempts:** Holding every commit stopped reads and writes after any failover that the controllers did not outlive (FR4). Now reads continue, and the takeover from a crashed primary carries the boundary, so FR4's case passes. Omitting the delete joined two lives of a log (GH1).
- **Rejected:** Carrying the boundary in every takeover. The backup must then stop acknowledging, so a primary that only paused during an outage of the controllers would serve nothing.
- **Cost:** After a silent primary, or a handoff in a shard that lacks a member, writes wait for a second decision. If the controllers fail between the two, they wait until those return.
- **Tests:** `ReplacedRecordSalvageScenarioTest`, and the model's rule `BOUNDARY_WAIT`. `successorServesIfTheControllersFailAfterTheTakeover` shows the cost, and is expected to fail.

## Related causes

A review (a model) gave both leads.

- `EpochRecorder` gave up after three proposals, also if changes of the targets had merely taken their versions. It now counts only those that a leader accepted without recording them.
- A leader of 89f3e25 takes boundaries for recovery points, and may merge them, which makes an inherited epoch look replaced. A point that is later than the last boundary now invalidates the boundaries (`EpochBoundariesTest`).

## What remains

A boundary is still missing if the failover ran an earlier version or feature level 1, a forced recovery lost it, or it is older than those retained. A view must fit a frame, so some limit exists.

Let the only surviving disk end in the uncommitted records R. In history A, all copies stored R, the client got its acknowledgments, and the disk lost power before it stored the commit. In history B, only that disk got R, and the successor acknowledged other writes. Every surviving byte is equal. In A, P1 demands that the appends of R are readable. In B, P2 forbids it. Refusing or hiding them thus breaks P1 in A, which is the far more frequent history.

No append depends on a trim, so a possibly replaced trim is now always omitted. A delete before an append must apply in A, or the log has the entries of two lives, and must not in B. The read ends with the error of a sealed log in both. Two tests of B are expected to fail.
