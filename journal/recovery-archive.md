# The whole recovery history

## Problem

Each recovery adds a branch to a shard's configuration, and a point if it did not hear every disk. A view must fit a frame, so 16,000 shards kept 8 of each. An older disk was judged by a [merged point](K13-forgotten-recovery-points.md), which reported a loss that had not happened or forced a salvage. An older client was refused as if the cluster had been rolled back.

Offsets now carry their branch, and every upgrade restarts the cluster. Eight weekly deployments would have invalidated every stored offset.

## Options

| Option | Recoveries at 16,000 shards | Verdict |
|---|--:|---|
| One budget for all shards in the view | 8 restarts of the cluster | It helps a crash loop of few shards, but a restart adds a branch to every shard. |
| Keep only the first point after each server left | Any | Exact only for the disks that the controllers know to be absent, and no help for clients. |
| A table in the shard's own records | Any | It scales with the servers. But a blocked shard has no primary to ask, and a crash loop without a commit leaves gaps. |
| An archive in the controllers, within one frame | About 40 restarts, computed | A snapshot and a log each travel as one message. |
| The same, with fragmented messages | About 150 restarts, computed; 16,384 for a few shards | Chosen. |

The view is unchanged, and remains a safe summary. If the archive is lost in a forced recovery, or is full, the answers are the earlier cautious ones.

The archive is not part of `ShardDetails`, since every raised floor would then have written it to the log. Each controller derives it from the configurations that it applies, and keeps it encoded.

A server fetches a history only when the summary is unfavorable to something on its disk, or does not list a client's branch. An eager fetch would have sent every history to three servers at each restart. The answer names the summary to which it belongs, so it needs no confirmation of the leader.

While it waits, a server neither reports nor drops that shard's data, and sends no inventory. With only the summary it would have hidden a valid segment, and the status would have advised a needless salvage.

The same limit hid a wrong answer. A disk that had missed a rollback was compared only with the branches in the view, so after that many further recoveries it joined with the entries of the replaced history. A server now repeats that comparison with the whole history before it registers. A process that stays paused through all of those recoveries is still tested only by its commit position.

`forgetOldHistory` is gone. It let the HTTP API continue after a history that it could not judge.

## Limits

The archive is in every snapshot, so it is bounded: 32 MiB that the shards share, and then an equal share for each. While the controllers are down, a disk that is older than the view waits for them.

A client with such a cursor at first waited too, although its shard was healthy (`ArchiveOutageScenarioTest`). A member now fetches an abridged history in advance: one shard in each tick of 100 ms, only while no request waits, and up to a quarter of its cache, which is 32,768 recoveries or about 4 MiB. Beyond that, or directly after a recovery, the client still waits.

## Tests

On three real servers with 16,000 shards, two were killed ten times without their boot markers while the third was down. 13,555 shards then had a merged point. The third rejoined all shards without a report or a dropped replica. An HTTP offset and a paused `gemlog read --follow` from before the ten recoveries both continued.

`CrashLoopScenarioTest`, `ReplacedHistoryScenarioTest`, `LogIdentityScenarioTest`, `PartialRollbackScenarioTest`, `RecoveryArchiveTest`, and `LargeArchiveTest` for a snapshot above one frame.
