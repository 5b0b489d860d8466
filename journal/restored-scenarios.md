# Scenarios and checkers that had been loosened

A review of the history (a model) listed tests that were changed after they had failed. Each ran again with default settings and its earlier limits. [The tests of real processes](restored-process-tests.md) have their own entry.

## Scenarios without suspensions

| Test | With suspensions | Now |
|---|---|---|
| A client that learns of a split first; a server behind a datagram rate limit; lost heartbeats on all links | Passed | Only with them |
| The timeout of a zone | Passed | With and without, since a suspension hides the members' timeout |
| A relapsing primary | Failed, for [a bug](padded-probe-suspends-its-sender.md) | Only with them |
| An undecided join | Failed for one of three seeds: the leader chose another successor than the test | With and without |
| A decommissioned witness | Failed: the test reads a member's proposal | Kept, beside a new one in which the leader plans the witness |
| Stalls of 150 to 200 ms behind a rate limit | Failed: such a silence is promised a suspension | With and without. With them, no copy is lost, nobody counts as slow, and the cluster converges. |
| Retransmissions of 0.5% on all links | One of 12 seeds suspended a healthy server | With and without. `MisjudgedServerScenarioTest.lossOnAllLinksSuspendsNobody` is expected to fail. |

`QuietClusterScenarioTest` already had both forms. `SuspensionScenarioTest` switches them off only in its control run.

## Limits

[An idle lossy server](idle-link-that-loses-packets.md) has 15 s again, and [40 kB/s](padded-probe-suspends-its-sender.md) has 25%.

The test that kept a server with a loss of 1% was wrong: that server raises the save p99 to 140 to 200 ms, so removing it is right. It is overdue for about an eleventh of the time, which is just what decays. It was removed within 60 s in 12 of 12 runs. In a traced one, that took 48 s, and it returned 5 s later. `lossOfOnePercentStopsMattering` is expected to fail. A slower decay was not tried, since pauses of 150 ms every 2 s are overdue for nearly as long, and must remove nobody.

## Checkers

| Checker | It accepted | Now |
|---|---|---|
| `SyncedCopies` | A witness as a holder after any sync of its server, a false alarm | [Only one that was sent the record](durability-checks.md) |
| The simulated `Operator` | Any advice of `accept-loss` for a reopened shard | [Only if no announced commit was left out](registered-server-taken-for-an-old-disk.md) |
| `gemlog verify` | Any `TrimmedException` of a read by time | A trim must explain its number, and no retained entry may precede the time |
| The model of a split | One takeover, since two ran out of memory | Two with one write in CI. With two writes and hash compaction, 43,153,946 states pass in 1.8 GB. |
| An expected failure of `UnfinishedForkScenarioTest` | Any exception | Only the fork's refusal |
| `ListingScenarioTest` | It skipped protocol version 3 | It has 2, 3 and 4. The simulator had to hide a node's answer in version 3 from the current client. |
