# A forced recovery reopened a superseded configuration

## Problem

`UnconfirmedEntriesAcceptanceTest` failed twice by chance: `admin salvage` kept answering that the shard "needs no salvage". After the first failure the test was changed to keep the leader's disk, which hid a fault of the product.

A backup crashes, and the other two members acknowledge entry 2 without it. They and two controllers lose their disks, and the third controller lacks the removal. `force-recovery --lost` adopts the old configuration, in which the backup is a member with a provably complete disk. The shard reopened unsealed, the status reported nothing, and the next append was entry 2 again.

P1 permits that loss, since every server of the configuration lost its disk. It does not permit the silence or the reused number. The limit was [known](N2-forced-recovery-from-stale-view.md), and filed under "`--lost` is believed". But the operator had only stated that the disks were gone, which was true, and not that they held nothing newer.

## Options

The survivors are in the same state whether or not the later configuration existed, so no rule can tell the cases apart.

| Option | Result |
|---|---|
| Seal every such shard | Safe, but one destroyed server would seal all of its shards, although they are almost always complete. |
| Ask only if one copy is left | Misses a lost primary that continued alone, which leaves two outdated backups. |
| Let the servers infer it from an inexact floor and a missing disk | Needs no new field. It misses a lost target that had joined, and asks needlessly for disks whose loss the adopted view records. |
| Compare the surviving log with the arbiters' positions | Would spare the question if that log is provably the latest. It needs a controller's disk and most arbiters, so the question would remain as a second mechanism. Not built. |
| **Mark the fence, and let the operator choose `reopen` or `salvage`** (chosen) | The same choice as for a last disk after a reboot. The operator may know that no survivor was down or cut off. |

The mark is set for each shard with a holder or target that the command declares lost, and lasts until the shard reopens, also through another forced recovery. A disk that returns before the operator decides supplies its entries, but does not remove the mark: its view was not adopted, and the shard may have moved.

**Cost.** After `force-recovery --lost`, the shards of those servers wait for `admin reopen --all` or a salvage. Six scenario cases gained that command.

## The second cause

The same answer also followed a salvage that had succeeded. The command waits for the new primary, by default for 10 s. If it timed out or its reply was lost, each repetition was refused as "needs no salvage". A repetition now succeeds, and changes nothing.

Which of the two caused the second failure is unknown, since its node logs were not kept. The old test passed all of 24 runs, three at a time on four cores.

## What remains

Several controllers that are rolled back across a reboot, together with the loss of every server that knew a later configuration, equal a power cut with a dead server. That is [still believed](K1-undetected-rollback.md), since asking would block every such power cut.

## Tests

`LostConfigurationScenarioTest`. The acceptance test now pauses the surviving controller before the removal, so it always takes this path. The Spin models do not include the collection of views; the change only withholds a reopening, which they permit at any time.
