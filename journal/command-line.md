# The command line and the local cluster

All figures are from one shared 32-vCPU machine with a load average above 20, with 3 local servers and 3 controllers. Times include the start of the JVM.

## Appending standard input

**Problem.** `append` must be fast on a large input, prompt on an interactive one, and never store line 12 without line 11.

| Option | Verdict |
|---|---|
| One request per line, pipelined | Not built. The client keeps the order, but an unconditional write does not depend on its predecessor, so one that times out leaves a hole behind those already sent. |
| Several conditional batches in flight | Not built. It has no holes, but needs the last entry number, and makes two plain `append` commands on one log conflict. |
| One atomic batch in flight while the next fills | Chosen. A batch is what arrived during the previous commit, up to 10,000 lines or 2 MiB, so no timer is needed. |

Six runs while the test suite also ran, two of them with the heap options of the next section:

| Input | `append` | `read` |
|---|---|---|
| One entry | 0.6 to 1.4 s | |
| 5,000,000 lines, 39 MB | 2.7 to 4.8 s | 1.9 to 5.4 s |
| 1,045,752 lines of 255 bytes | 2.6 to 7.9 s | 3.0 to 8.4 s |

The cost of the choice is one round trip per batch. It was not measured over a slow link.

## Heap of a local server

**Problem.** A new server has 100 MB resident. After the inputs above, G1 had grown one to 3.2 GB, and to 4.9 GB after three times as much: with a 10 ms pause goal it enlarges the heap rather than collect more often, up to a quarter of the machine.

| JVM option, one run each | Largest resident size | `append` of 5,000,000 lines |
|---|---|---|
| None | 3.2 GB | 4.8 s |
| `-XX:GCTimeRatio=4` | 1.7 GB | 2.7 s |
| `-XX:MaxHeapSize=1g` | 0.8 GB | 2.7 s |

The times are within the machine's noise; they show only that a limit did not cost much. The choice is `-XX:ErgoHeapSizeLimit=2g`, which was not timed by itself. It leaves slack above the 1 GiB that sufficed, keeps the smaller default of a small machine, and yields to `-Xmx`.

## Knowing that a node runs

A pid alone is wrong after pid reuse, and Java reports a zombie as alive. A start time was rejected, because Linux derives it from a boot time that moves with the clock. A node's command line therefore starts with `-Dgemlog.node=DIRECTORY`, and must match; a zombie has no command line. The node writes the pid file itself once it listens, so the file doubles as the readiness signal, and the loser of two concurrent starts cannot overwrite the winner's pid.

## Knowing that a cluster is ready

The controllers' status lags behind a crash, so `cluster start` also reads one log in every shard, which every member must confirm.

**A wrong guess:** that a shard at full strength has three members. On two cores, the test that kills two of three members found four copies. The test before it had left shards with one member, repair had added replicas on other servers, and the old members had returned. A moving shard gains its new member before it drops the old one. `waitUntilSettled` now also waits until nothing moves, and each acceptance test starts from there. The assertion of exactly three copies is unchanged.

## Class archives

Five runs each of `gemlog append` with one entry, on a machine with a load average of 44:

| Variant | Wall time |
|---|---|
| None | 1.07-1.35 s |
| `-XX:AOTCache`, trained on one append (27 MB) | 0.65-0.84 s |
| `-XX:SharedArchiveFile` | 0.77-0.93 s, and errors on standard error about `--add-opens` |

Neither is used. Training needs a running cluster, which the launcher does not have when it builds.

## A second pass as a new user

| Tried | Found | Change |
|---|---|---|
| `admin decommission` | Silent, and exited with 4 after the request timeout of 10 s | It polls the status like `admin wait`, for an hour unless `--timeout` is given |
| `append` and `read` of 3 million lines | Silent | Progress if standard error is a terminal and the data is not. `Console` cannot tell that, so it calls `isatty` |
| `admin bootstrap` with servers in `GEMLOG_BOOTSTRAP` | Timed out: a server without a view named no controller. `force-recovery` after a full restart would have failed alike | Such a server names its configured controllers |
| Variants of the sample configuration | A no-break space became part of `cluster-id`. Reading the loader showed that quotes and trailing comments did too, so `data-directory = /a # b` would format a new disk | The space counts as one; the other two are refused |
| Variants of the token, token key and CA files | Each was read correctly, or refused with its cause | None |
| The dashboard with one server down | Two tables of 12 identical rows | Rows are grouped by cause |

One temporary cluster in 108 had failed with "Address already in use". It was not reproduced, but the code had two races: a probed range looked free to other processes until its nodes had started and while one was down, and added servers used ports beyond the probed range. A retry would have covered only the first start. Each block of 32 ports now has a lock, a bound UDP port, and a range has room for three more servers. The first version locked bytes of a file in the temporary directory. The demo then left that file behind, which its test caught, and processes with different temporary directories shared no lock. A program other than Gemlog can still take such a port.

## Following the runbooks

Three servers with TLS, started from the archive's sample files under load, with a real Prometheus. The rules' durations were shortened to seconds.

| Tried | Found | Change |
|---|---|---|
| Losing the disk of a sole member | 120 shards, each needing its own confirmed `salvage` | `--all`. It continues after a refusal, since a rerun would meet the same one first, and stops at a timeout |
| Status with 120 blocked shards | 120 equal rows, which pushed the dashboard's servers four screens down. The summary read "120 with every member running, 120 degraded" | Rows are grouped, and the summary counts shards at full strength |
| Status after `salvage --all` | Every shard at full strength, with no sign that they were read-only | The text of `admin status` lists sealed shards. The dashboard and the metrics do not |
| `admin wait` while a server was down | "120 moving" until the limit, without a cause | It names the servers that are down or quarantined |
| `cluster start` with every data directory emptied | One line, then silence | It prints what its health check waits for |
| `DELETE ...?before=2` for a trim | The whole log was deleted | Refused. Other unknown parameters stay ignored, since clients add their own |
| `backup verify --bootstrap` without `--compare`, on an empty cluster | Success, which looked like a verified restore | A warning. A refusal would break scripts that pass the option to every command |
| `bench hot-log` at 400,000 appends/s | A p50 of 10 s, but no `GemlogOverload`: `hot-shard-window` has no metric | Only the runbook says so |
| `append` of a file whose lines end with CR alone | One entry | None: CR is data unless LF follows |
