# Published failures as scenarios

## Problem

Random schedules reach the known failures of similar systems only by chance, and a change to the fault mix can lose one unnoticed. Thirty public reports (Kafka, Elasticsearch, BookKeeper, NATS and others) became scripted tests in `io.gemlog.verification.scenario`. The schedules are translations from a summary of each report, not the original reproductions.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reaching a state | A filter in the simulated network drops selected messages. Proposals are repeated until decided, so a drop also serves as a delay. | Cuts alone stop heartbeats too, and peers relay proposals around them. |
| Comparing replicas | A client reads the log from each member while the other two are down. | Opening the disks would skip failover and the read path. |
| Handoffs | Off, so that only the schedule changes the primary. | |

## Planted bugs

Each was applied alone. The last column is the first version of the tests.

| Bug | Failing tests | Missed at first because |
|---|---|---|
| The acknowledgment limit compares sequences, not positions (the model's `CAP_BY_POSITION`) | 1 | |
| Commits do not wait for a proposed joiner | 1 | |
| Commits do not wait for a suspected backup | 2 | |
| A backup acknowledges before its sync | 3 | The first mutation still acknowledged only after a sync |
| A divergent record is not truncated | 2 | |
| A join may name an earlier incarnation | 1 | |
| A sole member recovers below its floor | 1 | The reported position exposed the old disk first. The test now drops the reports. |
| One restarted member recovers alone | 1 | |
| A new primary serves before its first commit | 8 | |
| A learner joins before the epoch's start | 1 | |
| A removal does not recompute the commit point | 4 | |
| Retries are not answered from receipts | 3 | |
| A new segment's directory is not synced | 2 | Only an unrelated test failed. The segment test now checks the files after the power loss. |
| Reads are not confirmed | 3 | |

## Bug found in the product

Three members acknowledge an entry and stay idle for a second. Both backups lose power, the primary appends alone and then loses its disk. The salvage sealed the shard without that entry, although both backups held it and had learned of its commit: a commit point becomes durable only with the next batch. That breaks P1.

| Option | Result |
|---|---|
| Sync each commit point | Not built. It adds a sync to every burst, and a backup can still fail before the commit point arrives. |
| Always seal at the tail | Unsafe. A later primary may have shown another entry at that number. |
| Seal at the tail if its epoch is the last one, or else at the commit point | Chosen. A primary never truncates its own records, so such a tail is a prefix of the only history that readers saw. |

Seeds 1 to 400 of the simulation passed with the change. The model still checks the earlier, more cautious rule. A tail of an earlier epoch can still hide an acknowledged entry. Closing that needs the position at which each later epoch began, in the configuration log.

## Wrong guesses

- With four servers, reading from each member in turn never ended: a shard with one member is rebuilt on the spare server at once.
- A client of a deposed primary learned of the successor from another server, so the stale record was never sent. The test now cuts that client off.
- An isolated backup's stale proposal was assumed to be sent. In 3 of 19 seeds it was not, so the test now waits for it.
