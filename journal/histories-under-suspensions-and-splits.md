# Histories under suspensions and splits

## Problem

Suspensions, partitions, online splits, the change feed, tenants and forks were each tested by their authors, mostly in the simulator. No history of real processes had been checked against the final form of suspensions, and none against these features together. An independent tester (a model), which wrote no product code, did that while the features landed.

## Method

Each node ran in its own network namespace, with a preloaded library that stalls its syncs. A reboot was a kill without a TCP reset, after which the boot markers were deleted; it dropped no unsynced write. A run injected one fault after another under load, repaired everything after each, and waited for full strength. At the end it appended a marker to each of 100,000 logs, which exposes a reused number, and read them all. The scripts are not in this repository.

| Clients | Checked |
|---|---|
| Four Java clients, four browser clients in Node.js, plain HTTP and SSE, in every run | P1 to P5, exactly once, order, honest outcomes, trims and deadlines, from the recorded history |
| Sole writers, snapshots, retention, fences, TTLs, Yjs editors and presence | The state that each writer knows |
| A chat that pages backwards and searches by time; a version history | Every message once and in order; every version |
| Seven indexers: polling, partitioned, streaming, and without a cursor | An up-to-date index has every change acknowledged before the poll, and none that was not sent |
| A tenant's removal, beside a neighbor and a writer that keeps creating logs | Exact usage, the quota, no survivor, an intact neighbor, no reused number |
| Forks, small and staged, with a watcher | Absent or whole, and independent of the source |
| Sixty tabs, a third of them viewers | Order, and the longest wait |

The chat and the version history were written from the manual. The indexers and the tenant's removal were written before their pages existed, from the interface's description, the HTTP handler and `--help`, and then compared with those pages.

For splits, a run began with 8 to 20 shards and requested ten random splits with each fault. A split retries until its shard is at full strength, so some strike at the end of a repair.

**Planted errors.** The history checker detected all 24 errors that were planted in a valid history. In a run whose clients dropped or repeated calls, the checks of the chat, the versions, the indexers, the sole writers, snapshots, retention, fences, Yjs and presence all reported violations. Two more such runs did the same for forks and for the tenant's removal. No error was planted for TTLs, usage, quotas, revocations or the sixty tabs.

## Runs

| Commits | Aim | Runs | Faults |
|---|---|---|---|
| `2c8c2ab6` | Suspensions, returns and reboots, on 4 to 6 servers | 4 | 73 |
| `2c8c2ab6` | Upgrades from 0.2.0 under its clients: with one or two dead servers, during a failover, with two empty disks, and interrupted three times | 5 | 7 |
| `30f4caa3` to `6167eb81` | Lost disks, witnesses, operators, 2,000 mostly idle shards, 8 quiet servers, partitions, tabs, the feed and tenants | 10 | 110 |
| `1085eaae` to `6d7fe193` | The same with 599 splits, and with forks, overload and an upgrade to two partitions | 8 | 69 |
| `88707df7` | Growth from three to five servers under pauses, with 30 automatic splits | 1 | 4 |

These 28 histories have 1.8 million acknowledged appends and 12 million events. The simulator ran 4,300 seeds from 70,000,000, on the main branch of the moment; 900 of them on commits with splits. Three failed.

One further run, on a secure cluster at `1085eaae`, checked that revocations and a quota outlive a paused server, a server that missed them, a forced recovery and old disks on all controllers. They did. A resumed server accepted the revoked token for three requests, as its warning "not confirmed" allows.

## Finds

No run lost an acknowledged entry, reused a number or returned a stale read, and no node exited by itself.

| Find | Evidence | State |
|---|---|---|
| A viewer whose server is cut from its peers, but answers pings, got no entries for 4 to 9 s | 4 of 5 such cuts at `15ebcafa`; pauses, kills and power cuts stayed under 3 s | `45938a55` tests the server with a read. The longest wait in three such cuts was then 3.2 s. |
| A live feed missed a change after a split | Seed 70003486 of `1085eaae` | Fixed by `f64da85d` |
| A page of the feed had one log twice, when a split interrupted its scan | Seeds 70003911 of `dc0a4f61` and 70004245 of `af430a20` | Fixed by `3514f5fd`, with a scenario test |
| The browser client retried a refusal by a quota without end | Four appends at `6167eb81` | Gone once the client knew the code, in `70cd9a44` |
| The browser client's page does not name an entry's `timestampMillis` | The chat's first version guessed the name | Open |

## The last run

A 29th history, at `88707df7`, had 16 faults on servers with two partitions, and went from 24 to 178 shards. The history checker found no violation. Two results are unexplained:

- **One log outlived a prefix deletion,** although the writer's next creation was refused with `prefix-deleting`. A server was cut off for a second meanwhile. The log may have been created after the deletion had ended, and the refusal may have come from that server's older view; the check cannot tell that from a missed log. It happened once, and was not reproduced.
- **One of the 24 planted errors was missed,** a stale read of a browser client. The plant lowers the last read's result by 20, which is legal if that read spanned the final outage. That was not verified.

## What was no find

- **Deadlines exceeded by up to 2.5 s, in one upgrade.** The recorder itself had been descheduled for 2 s, and all four clients' timeouts ended in the same instant.
- **Documents that did not open within 60 s, in one run.** Two outages of the whole cluster followed each other, and a server took over 20 s to start. The documents were complete afterwards.
- **A presence value that fell back,** in two runs. [The manual](../docs/presence.md#timing) allows that for a tab that changes servers.
- **An upgrade that stayed blocked after two disks were emptied.** An upgrade counts as a reboot, so the last disk needs `admin reopen`, which the status named.
- **One browser save of 16 s** while two servers were cut off together. It did not recur in eleven more such faults.
- **Repairs of up to 103 s.** At a load average of 150 to 230 on 32 cores, a restarted server was found `slow:cpu` for up to a minute, and got no replicas meanwhile. A guess, not tested: its compiler threads run at nice 10, and so starve on a crowded machine.

The machine was that busy throughout, so these runs say little about latency.

## Changes to existing tests

The tester read the changes to existing tests from `2c8c2ab6` to `88707df7`. Most follow a signature or add an assertion. These do more:

| Test | Change | Verdict |
|---|---|---|
| `ManyClientsScenarioTest`, since deleted with the request credit | It first required every rejection at once. `ed173d34` allowed 1% to wait up to 5 s. `3444d433` exempted the onset, dropped that bound and doubled the time to recover; it added a bound of 50 ms afterwards. | Looser. It no longer shows how soon an overload's first writes are rejected. |
| `OldControllerDisksScenarioTest` | No longer expected to fail; it gained a forced recovery and `admin reopen` | The same assertion. The entry is kept, but needs an operator. |
| `ConnectionLimitsAcceptanceTest` | Its servers tolerate stalls | The same assertions; failure detection is not its subject |
| The simulator's `SpareAudit` | Ignores the probes of servers with several partitions | Its bookkeeping of probes covers only the seeds with one partition |

## Not tested

Loads above 1,200 operations a second, more than eight servers, the loss of unsynced writes, wrong clocks, full or corrupt disks, TLS under network faults, real browsers, backups, salvages, and the quotas of bytes and rate.
