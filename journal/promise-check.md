# Promise check

## Problem

Each feature was tested by its author, and failover drills, the browser client's conditional writes and the lease for tokens came after the [previous histories](histories-under-suspensions-and-splits.md). An independent tester (a model), which wrote no product code, listed the promises, recorded real clients under faults, and checked each record. It repeated that at the end, up to `9aefc696`. The later `2ea74f73`, which concerns salvages, is not covered.

**No history lost an acknowledged entry, reused a number, returned a stale read or missed a change in the feed. No node exited by itself.** Two finds delay a browser, and one corrected the manual.

## Promises

| Promise | Source | Check |
|---|---|---|
| P1 to P5, exactly once, order, atomic batches, honest outcomes, trims, deadlines | [Guarantees](../docs/guarantees.md) | The history of four Java clients, four browser clients in Node.js, and HTTP and SSE requests to random servers. At the end, each of 30,000 logs gets a marker and is read whole. |
| Three copies while there is a spare server | The same | Each Java acknowledgment's count against the faults of that second. Two disks are emptied at once, which tests that the copies exist. |
| An up-to-date feed has every acknowledged change, and a page has a log once | [Change feed](../docs/changes.md) | Seven consumers: large and small pages, three partitions, one cursor through HTTP and Java, one without a cursor, and live in Java and a browser client. Each is compared with the acknowledgments before its request. |
| Snapshots and versions are durable and linearizable; retention stops at the confirmed snapshot | [Snapshots](../docs/snapshots.md) | Sole writers, and a second client that compares with their model |
| Ranges are exact, and timestamps never fall | [Reads](../docs/reads.md) | The same, with random `before`, `since`, `until` and `last` |
| A fork is absent or whole, and independent | [Forks](../docs/forks.md) | The same, with reads during the copy |
| A former owner cannot append after its successor's read | [Fencing](../docs/fencing.md) | A fence while the former owner has writes in flight |
| Exact usage; a prefix deletion leaves no log and reuses no number | [Tenants](../docs/tenants.md) | A deletion beside a neighbor, and beside a writer that keeps creating logs |
| Everyone's latest value arrives, and a closed one goes | [Presence](../docs/presence.md) | Twenty rooms of Java clients |
| A resolved call's late attempt undoes nothing | [Browser client](../docs/browser-client.md) | Deletes, versions and fences, verified 20 s later; in the last two runs |
| Everything continues across a split | [Deployment](../docs/deployment.md) | A random split is requested every 2 to 6 s, throughout |

## Method

Each node ran in its own network namespace, with a preloaded library that stalls its syncs. A run injected one fault after another under load, repaired everything after each, and waited for three members. The scripts are not in this repository.

The faults were kills, pauses, power cuts, reboots, cuts in one or both directions, packet loss, stalled disks, and empty or old disks. They struck servers, the controllers' leader or everything: alone, in pairs and triples, during drills and catch-ups, and in three random streams. Two were forced recoveries.

Nodes and clients shared four cores of a busy machine, so these runs say little about latency. All but the first and the last ran the nodes without the optimizing compiler. The run with 3,000 operations a second had the default `drill-rate`, and the others 100.

## Runs

| Commit | Servers | Java operations/s | Aim | Faults | Drills | Shards | Acknowledged appends: Java, HTTP, browser |
|---|--:|--:|---|--:|--:|---|---|
| `451a579e` | 5 | 1,000 | Short of CPU, beside other tests | 3 | 98 | 50 to 131 | 289,369; 7,728; 16,609 |
| `c52d1026` | 5 | 1,000 | Single faults, drills | 27 | 222 | 50 to 105 | 331,340; 8,740; 18,969 |
| `c52d1026` | 5 | 800 | Overlaps, disks, reboots | 20 | 233 | 20 to 98 | 303,142; 7,610; 17,439 |
| `c52d1026` | 5 | 800 | Witnesses, operators | 16 | 277 | 40 to 76 | 293,782; 7,251; 17,265 |
| `a581b271` | 4 | 3,000 | Single faults | 26 | 52 | 30 to 134 | 787,814; 23,207; 47,118 |
| `b1f6d826` | 5 | 1,000 | Witnesses, disks, one-way cuts | 15 | 250 | 40 to 88 | 267,552; 6,683; 14,939 |
| `b1f6d826` | 5 | 800 | TLS and tokens | 21 | 135 | 30 to 78 | 219,061; 5,352; 12,071 |
| `9aefc696` | 4 | 800 | Down to one server | 21 | 65 | 16 to 61 | 209,128; 4,909; 11,490 |

These eight histories have 149 faults, 1,332 drills, 2.9 million acknowledged appends and 15 million events. In all but the third and the last, some servers had two partitions.

**Planted errors.** The history checker detected all 27 errors that were planted in each of these histories. In two further runs the clients dropped or changed calls, and all 23 checks that those aimed at reported violations. No error was planted for the rule of the spare server, a tenant's neighbor, a log created during a deletion, or a feed's falling state.

## Finds

| Find | Evidence | State |
|---|---|---|
| A browser's live change feed stalls without an error while its server is cut from its peers, but reaches clients | For the whole 12 s, in 4 of 4 cuts; 73 ms without the cut. Subscriptions to logs moved within 2.4 s. Nothing is skipped afterwards. | [Open](../README.md#known-issues) |
| A browser client keeps the timeouts of repeated failures, up to 16 times as long, until it reconnects | Saves on such a server waited 7 s and 15 s in two histories. In a script, 35 s after eight lost connections, one of 20 clients waited 11.3 s and the others up to 3.2 s; 19 controls waited up to 1.6 s. That is a weak repetition, and the cause is inferred from the code. | [Open](../README.md#known-issues) |
| An acknowledgment reported two copies although a spare server ran | 11 acknowledgments, all within a minute after an outage that had cost a copy. A retry reports the smallest copy set that the shard still lists. That fits the handoffs beside them, but the record does not show which writes were retries. | The manual now says that it is a lower bound |

The first run's last repair was not seen within its 150 s: that check then counted moving shards as degraded, and splits never stopped. The cluster was at full strength.

The log that [once outlived a prefix deletion](histories-under-suspensions-and-splits.md#the-last-run) did not recur in 1,688 deletions by Java clients. This check can tell: a survivor is a violation if the controllers reported the deletion as running after its acknowledgment.

## Scripts of earlier bugs

Of 74 scripts for fixed bugs, 70 passed at `451a579e`. None of the others showed a fault of the product.

| Scripts | Cause | Then |
|---|---|---|
| Two of the stock Yjs provider | Obsolete: their logs are outside `http-yjs-prefixes` | Passed with that setting |
| One of TLS resumption | Obsolete: it speaks protocol version 1 | Passed with version 2, as did two others that had passed with version 1 |
| One of a blocked controller | Its 30 s for a start passed on an overloaded machine | Passed with less load |

The scripts for the browser, tenants and faults, whose bugs were open before this release, ran at `c52d1026` or later. One fails and is obsolete: it gives Spring Boot's Netty to the server's jars, not to the packaged client, which CI tests. Two browser scripts first failed because the machine ran out of memory and killed Chromium. Two others show documented limits: a producer's epoch fences only its own subject, and without a quota one tenant can fill the log index, which deletes now free. The rest passed.

Not run: a rolling upgrade from 0.1.0, an earlier history recorder, a comparison of shard counts, simulator cases, and the load scripts, which need 12 cores.

## Changes to existing tests

The tester read the changes to existing tests from `451a579e` to `9aefc696`. Most are moves, new names or added assertions. These do more:

| Test | Change | Verdict |
|---|---|---|
| `KilledMembersAcceptanceTest`, and three that select members | No stall or drill removes a member | The same assertions. Two kills no longer run under the default timeouts. |
| `FailureBenchmarkTest` | The same, with a suspension after 2 s | The same assertions |
| `SlowServerScenarioTest` | The expected failure moved from 40 to 30 kB/s; passing cases were added | Stricter |
| `UnconfirmedEntriesAcceptanceTest` | The surviving controller has missed the failover; commands have longer timeouts | Stricter about the status. The case in which that controller knows the failover no longer runs on real processes. |
| Five scenarios of a forced recovery | They follow the advice to reopen | Stricter: each requires that advice |
| `changes.test.ts` | It reads until the feed is up to date | As strict |
| `SessionBenchmarkTest`, `TabsBenchmarkTest` | A run without a sample is repeated for longer | Every run must be free of violations. They no longer assert a speed. |
| The simulator's `SyncedCopies`, in `7645e32a` | A witness that got an append only in the other half of a split is no holder | As strict: it removes only holders that never had the duty to keep it. Read, not run. |

## Not checked

More than five servers, so no quiet ones; more than two partitions; loads near saturation; the loss of unsynced writes; wrong clocks; full or corrupt disks; real browsers and Yjs under faults; presence in a browser; TTLs; quotas at their limit; revocations; salvages; backups; upgrades. HTTP and browser acknowledgments have no copy count.
