# Design review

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

## Second pass

Another model, which also wrote none of the code, read the rest for bugs: the peer, control and transfer packages, cold recovery, the sorted runs, the controller with its Raft adapter and most of its planner, the client, HTTP, backup and the commands. It then read the server, storage and HTTP/2 changes that followed 0.1.0. It did not read the network runtime, the benchmarks or the checker.

It found no wrong answer, leak or unbounded queue in normal operation. It found two ways to lose entries in a recovery, which [their own entry](cold-recovery-and-salvage-limits.md) describes, and [faults in the commands](command-line.md#a-second-pass-as-a-new-user) and [the alerts](observability.md#checks-with-prometheus). A rolling upgrade of three servers and three controllers from 0.1.0, under conditional appends from old and new clients, kept every entry and failed no append.

| Finding | Change |
|---|---|
| `Replica` changed roles, judged the stored history, decided when to drop a replica and chose a learner's source | `ReplicaHistory`, `Retired` and `Learner` do the last three. An enum selects the role |
| `DataServer` was the composition root and the context of its sessions | `ServerContext` |
| `AdminClient` held the operations and the retry machinery, in 417 lines | `AdminOperation` |
| "Sealed" meant a salvaged shard, a full log batch and a full frame | A batch is *submitted*, and a frame *finished* |
| Two definitions of a settled cluster, of a query's release, and of a search for free ports; `ServerInfo` rebuilt field by field | `ClusterStatus.isSettled`, `FutureQuery`, `--base-port 0`, `toReady` and `toLost` |
| Bare verbs and everyday words in method names: `crash`, `wipe`, answer, obstacle | Each names its object; response, wait reason |

Of the first 50 pairs that the duplicate detector listed outside boilerplate, one was the same logic; the others match only in shape. A search by name again found no unused method or constant.

## Third pass

A third model read the network runtime, the checker, the peer drivers, and the benchmarks apart from the failure scenarios. It also read the product's changes since the second pass, up to `ed7f804`. It found two wrong answers, both in sealed shards: in [a repair](recovery-points.md#review-of-the-third-fix) and after [a second salvage](black-box-check.md#the-failing-seed). It found no leak, hang or unbounded queue in the runtime. The first 30 pairs of the duplicate detector match only in shape.

| Finding | Change |
|---|---|
| The first scrub started one `scrub-interval` after the process, and every pass at the oldest run. A server that restarted often never scrubbed, or never reached its newer runs. | The first pass starts at a random time within the interval, and each pass at a random chunk. Storing the progress would be exact, but changes the disk format. |
| The expiry scans of all primaries that started together ran in the same ticks | Each starts after 5 to 10 minutes |
| `bench --help` took 4.6 s, since the JVM first touched a heap of 3 GiB. Without touching, committing it still took 2.2 s. | Help gets the small JVM of the short commands: 0.6 s |
| A refused connection and a broken pipe were recognized by their English text. In a German locale neither was, so a crash would have been detected only by its timeout. | The runtime reads epoll's errno, and the launcher asks for untranslated messages |
| `compare` failed when ZooKeeper 3.9.5 accepted a connection before it served. It throws a `NullPointerException` while closing such a connection, and leaves it open until BookKeeper's timeout. | It waits until `srvr` reports a mode. In a loop of starts, 2 of the first 7 failed without that, and 0 of 30 with it. |
| Three ways to delete a directory tree, and two to parse a properties file | `Directories`, `PropertiesText` |
| Each duration and size was set to 0 in turn, as users do to disable something. Three kept a core busy, and others stopped the node from serving. | Those are refused |
| `verify --duration` ignored `--faults` and passed. HTTP stored a body with `Content-Encoding: gzip` as it was. | Both are refused |

## Not fixed

| Finding | Why it stays, and the likely fix |
|---|---|
| `Primary.sealStorage` moves the commit point through an empty transfer | A detour, but it reuses a crash-safe path, where a direct one needs a new log entry type. |
| `Primary.sealStorage` and others have branches that only log | The simulation counts log templates as coverage probes. |
| Sealing needs `SealExtender` and positions above 2^62, for a case in which every member has lost its disk | It is the hardest code to follow, but the positions are in the disk format. |
| The systemd unit has never run under systemd | `systemd --user` refuses to start on a machine that systemd did not boot. `systemd-analyze verify` accepts the unit. Its command, run by hand without privileges or environment, serves and exits with the statuses that the unit expects. |
| In the checker, one delete with an unknown outcome explains any later first entry number of its log | It weakens `REMOVAL` only on logs that are deleted. The number could be bounded by the log's end at that time. |
| `list` has one timeout for all shards | A large cluster may need `--timeout`. |
| Comments and docs still say "answer" for "response" | Not reached. |
