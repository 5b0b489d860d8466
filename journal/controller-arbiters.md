# A majority of the controllers after a power cut

## Problem

[A restart waited for a majority plus one](controller-recovery.md). After a power cut that left one of three controllers off, no append succeeded until `force-recovery`.

The wait had a reason. A and B commit an entry while C is down; then A stays off, and B returns with an old disk. B and C cannot tell this from a plain power cut, so the evidence must come from the data servers.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Servers store their configurations, and a bare majority merges them into a new generation | Rejected. Floors and disk positions are lost and must be established again, every role must note a view before it acts, and recovery must hear nearly all servers. It would also continue past an old disk, where the chosen design waits. |
| Two of a few servers note each log end, and a restart hears all but one of them | Rejected. It commits with fewer servers, but a zone that stays off blocks the restart, and a forgotten vote needs process ids on every message. |
| Servers are extra acceptors of Raft that store a term and a log end | Chosen. Any two quorums share two nodes. It sits below the state machine, so no rule about shards changes. |

MicroRaft has no hook for its quorums. The transport holds back votes and acknowledgments instead, until the larger quorum exists.

## Cost

Simulated, with 3 controllers, 30 seeds, syncs of 0.1 to 1 ms and one-way delays of 50 to 250 µs. Medians from a proposal to the proposer's view:

| | Without arbiters | With arbiters |
|---|---|---|
| Three controllers | 1.2 ms | 1.5 ms |
| Two | 1.4 ms | 2.3 ms |
| The leader dies silently | 341 ms | 342 ms |

On real processes: 6 servers and 3 controllers on 6 cores of a saturated machine, three alternating runs. A decision is an `AdminClient.undrain` with its connections, as the median of 600. A restart lasts from the start of the killed processes until 2,000 logs have each taken an append.

| | Commit 2684925 | Commit ae4f100 |
|---|---|---|
| Decision, three controllers | 4.6, 4.1, 8.0 ms | 4.2, 6.6, 6.7 ms |
| Decision, two | 4.4, 4.3, 4.9 ms | 5.0, 9.7, 7.3 ms |
| Restart of everything | 5.6, 5.4, 6.9 s | 4.9, 6.2, 7.1 s |
| Without one server | 6.5, 6.9, 7.1 s | 6.3, 7.3, 6.8 s |
| Without one server and one controller | Failed three times | 5.2, 7.3, 6.6 s |

The other cost is availability: a bare majority that has also lost most arbiters used to commit, and now waits. With three servers no design avoids this. If a lone server could commit with A and B, then a restart without that server and without A could not exclude an old B.

## Wrong guesses

- **Asking the arbiters in parallel with the followers** would have cost no time. But an arbiter can then know an entry that only the dead leader stored, and refuse every survivor (`MAJORITY_FIRST` in the [model](../testing/model/controllers.md)).
- **Checking the arbiters after the election** is too late. The new leader's first entry already outranks the log that has the lost entries.
- **One arbiter in the log** does not permit a restart with a bare majority, since that entry may never have committed (`RESTART_QUORUM`). A second proves that it did.
- **Raft's repeated vote for the same candidate** is unsafe here: a candidate with an old disk could lead one term twice.
- **Random faults do not reach the narrow rules.** Without the commit quorum, the election quorum or the log check, 25, 37 and 18 of 100 seeds of `ArbiterFaultTest` fail. Without the fence, the single vote or the two checks of a controller's vote, none does, so those have direct tests.

## A follower that stopped replicating

A restarted controller copied a snapshot that was newer than the leader's. MicroRaft ignores an older snapshot without a response, so the leader offered it for ever. Our first reproductions passed: once the follower was needed for a majority, the leader stepped down, and the election repaired it.

Responding to that one message would have left two similar stalls: a follower that has lost acknowledged entries, and a search for the common entry at one per round trip. A follower whose log stays behind for a second now copies the leader's, as a restart does. That happened in 9 of 600 whole-cluster seeds.

## Two old disks

One of 12,000 seeds rolled back a controller and an arbiter, and a bare majority then led without a published configuration. The release tolerated that pair, because it never restarted with a bare majority.

No rule can tolerate it and also restart with one of three controllers and one of three servers missing. Controllers 1 and 2 commit with servers 1 and 2. Then controller 1 and server 1 return old, beside controller 3 and server 3, and those four are in exactly the state of a cluster that never committed. So the guarantees count the old disks of controllers and arbiters together, and the simulator's loss budget no longer gives one seed both kinds. After an old controller it still rolls servers back, except for the file `arbiter`.
