# Design review of the append path

## Problem and method

The server was written quickly, and features such as expiry, imports, quotas and alerts were each added to the nearest class. This review, by a model that wrote none of the code, followed one append from the socket to the disk and to a subscriber. It allowed only changes that preserve behavior.

It read all of `gemlog-server`, the write, read and role classes of `gemlog-replication`, and `ShardStorage`, `DiskShard`, `GroupCommit` and `WriteAheadLog`. It did not read the peer, control and transfer packages, `MembershipPolicy`, cold recovery or the sorted runs. It found no correctness bug in what it read.

The path itself has no detour: see the table under "Writes" in `docs/architecture.md`, which the review added.

## Fixed

| Finding | Change |
|---|---|
| `WriteQueue` decided writes, and also queued responses, counted their memory and sampled latency | `PendingResponses` does the last three |
| `Replicator` routed events and composed reports; `Replica` composed alert texts | `ReplicaReporter` sends reports and alerts, and updates the gauges |
| `ClientSession` validated operations in an `instanceof` chain, which a new operation could silently skip | `WriteOperation.validate`, beside each operation's other rules |
| `ClientSession` updated a quota, a gauge and an index for each subscription, in two methods | `Subscriptions.tryAdd` and `remove` own all three |
| Bare verbs: `evaluate`, `install`, `propose`, `acknowledge`, `refuse`, `redirect`, `deliver` | Each names its object |
| Everyday words and metaphors: victim, stuck, wait out | Faulty node, stalled or blocked, start a wait |
| The Javadoc of `ReplicaRole.evaluate` omitted that a learner catches up in it; that of `InboundConnection` omitted relays; that of `WriteQueue.expireIfDue` omitted the deletion | Corrected |

Seeds 1 to 50 of the simulation pass after these changes. Throughput was not measured again.

## Dead code

The guess was that fast development had left much. It had not. A script counted the uses of every method, constant, class and parameter under `src/main`. Its hits were false positives (enum constants reached through `values()`, parameters of default methods, entry points), or used only by tests: for example `LogIndex.getTableBytes`, `MessageCodec.getRegisteredTypes` and `LaunchOptions.putEnvironmentVariable`. Nothing was removed. The script matches by name, so it misses an unused method that shares its name with a used one.

A duplicate detector reported 221 pairs, 217 of them by shape alone. The eight that it listed first are message codecs, command-line options and fault registrations. The others were not examined.

## Not fixed

| Finding | Why it stays, and the likely fix |
|---|---|
| "Sealed" means both a salvaged shard and a write-ahead log batch that takes no more entries; `DiskShard.sealedSequence` is the latter | Storage was being tuned at the time. Call the batch "submitted". |
| `Primary.sealStorage` moves the commit point through an empty transfer | A detour, but it reuses a crash-safe path, where a direct one needs a new log entry type. |
| `Replica` still mixes role transitions with predicates about sealing, and selects roles through `Class` objects | Safety-critical, and 50 seeds are too few to justify moving it. |
| `DataServer` is the composition root and also the context of its sessions, with many getters | A context record, as in `ReplicationContext`. |
| `Primary.sealStorage` and others have branches that only log | The simulation counts log templates as coverage probes. |
| Prose and some names still say "answer" for "response", and the simulated faults have bare-verb names (`crash`, `wipe`) | Not reached. |
