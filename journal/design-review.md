# Design review

## Problem and method

The server was written quickly, and features such as expiry, imports, quotas and alerts were each added to the nearest class. This review, by a model that wrote none of the code, followed one append from the socket to the disk and to a subscriber. It allowed only changes that preserve behavior.

It read all of `server/service`, the write, read and role classes of `server/replication`, and `ShardStorage`, `DiskShard`, `GroupCommit` and `WriteAheadLog`. It did not read the peer, control and transfer packages, `MembershipPolicy`, cold recovery or the sorted runs. It found no correctness bug in what it read.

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

## Storage

A fourth model read all of `server/storage`. It found no wrong answer or lost data, and one fault, in the scrub.

| Finding | Change |
|---|---|
| The scrub read through the page cache. It verified the cached copy of a block instead of the disk's, and displaced what queries had read. | It scans each chunk with a `RunCursor`, in direct reads of 256 KiB. Making its reads of 16 KiB direct would have been one line, but 512 reads a second. Directories are still read through the cache. |
| `RunCursor` reused buffers in two ways, and two setters changed its mode after construction | `BlockBuffers` serves reads, transfers, merges and the scrub. An immutable `Options` holds the mode. |
| `QueryExecutor` ran queries, chose the source of entries, and built a `PageReader` that pointed back at it | `EntryReader` chooses the source |
| Every query carried a supplier of the dropped flag beside its `ShardLogs` | `ShardLogs` holds the flag |
| `DiskShard` also ran listings; three anonymous callbacks only forwarded failures | `LogListing`, `Callback.withResultHandler` |
| One worker was called both "merge" and "background", and also scrubs and deletes | It is the maintenance worker |

A temporary variant of `StorageBenchmark` read the CPU time and the allocation of the threads concerned. The versions alternated three times, on tmpfs, with a load average of 30 to 75 on 32 cores, so CPU times are noisy. The reads are the second pass of each process.

| Work | CPU before, ms | CPU after | Allocation before, MiB | Allocation after |
|---|---|---|---|---|
| 4 million appends, on the loop | 7,751 to 8,285 | 7,606 to 7,768 | 1,902 to 1,918 | 1,905 to 1,979 |
| Their merges | 3,359 to 3,893 | 3,627 to 3,902 | 947 to 976 | 949 to 970 |
| 40,000 reads of short logs from runs | 3,318 to 3,725 | 3,424 to 3,529 | 1,808 to 1,811 | 1,808 to 1,809 |
| 10 reads of 80,000 entries | 258 to 362 | 295 to 327 | 340 to 341 | 335 |
| Transfer of 60 shards | 670 to 902 | 823 to 1,106 | 283 | 283 |
| The same with 2.5 million records, 21 passes | 462 to 666 | 433 to 656 | 177 | 177 |

The transfer looked slower, which the 21 passes did not confirm. One async-profiler run each of `gemline` at 5,000 appends/s, with 100,000 logs on three servers, put storage at 14.5% of the servers' CPU before and 14.3% after, and at 49% and 47% of their allocation.

| Left as it is | Why |
|---|---|
| `Prefetcher` computes each fingerprint, and `ShardLogs` again | In those profiles, the second computation of a commit is 0.04% to 0.06% of the servers' CPU, and all hashing at most 0.25%. Today a fault in the prefetcher costs only time. Passing its results on would let it update the wrong log. |
| `SpareArrays` is another pool | It holds network frames in `core/runtime`, and storage does not use it |
| A read of a short log from runs allocates 46 KiB | Not profiled. It decodes a whole chunk directory, and every key before its own in a block. |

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
