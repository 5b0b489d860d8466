# Upgrading by stop-all, start-all

## Problem

Release 0.2.0 could run together with 0.1.0, at its [feature level 1](protocol-versions.md). That took 115 branches on a version in 55 files, a second cold recovery and a second forced recovery. Thirteen of the 46 known issues involved 0.1.0, and one old node that was down kept a whole cluster without witnesses. Every further change of the protocol would have needed a third level.

| Option | Outcome |
|---|---|
| Roll from both releases | Rejected: three levels, and the issues stay. |
| Roll from 0.2.0 only | Rejected: each fix of a lost entry would need a branch in which the loss remains. |
| Stop all nodes, and start the new ones | Chosen. Only stored data and clients need compatibility. |

## Size

The change removed 1,557 lines of product Java and added 728, for a net 829 of 95,390. The estimate had been 1,100. The additions include 140 lines for the gate below, and the importer's own decoders; the importer has 787 lines. The old producer code of the HTTP API went with its [replacement](producers-at-the-primary.md), and is not counted. Tests lost 1,721 lines and gained 1,314. Nine known issues went.

The Spin model keeps its simplified cold recovery, because its counterexamples for floors and caps need some recovery to show a loss.

## When to migrate

**The controllers' state.** The first plan let the first leader commit the migration, which assigns the bootstrap id. If only the controllers' disks are then restored from before the upgrade, that assigns a second id, and every server is refused with the advice to empty its directory. So the migration is part of the decision for the first registration of a server without an id. A server with an id instead shows that the log is behind, and the status asks for a forced recovery.

**A data directory.** Opening the storage replays the log and writes a checkpoint, so the format must be marked first. A server that was upgraded alone, out of habit, was thus refused by its cluster, and its directory by its earlier release.

| Option | Outcome |
|---|---|
| Mark the format at the registration | Rejected: the recovery would have to write the old format for good. |
| Wait for a majority of the configured controllers | Rejected: that setting may name controllers that have been replaced. |
| Wait until one controller accepts the server, and none is of another release | Chosen, as `MigrationGate`. The storage opens only after a controller listens, which was 0 to 1 s later in two runs. |

Controllers needed no gate: they rewrite their file only after enough peers of their release have responded. Their format number had stayed 1 in 0.2.0, and 0.1.0 called a migrated log malformed; it is now 3.

## The version before the handshake

A connecting side used to write version 1 until the other `Hello` arrived, which silently drops every newer field of an early request. It now writes its own version, and refuses an earlier server. Clients of 0.2.0 still send such requests, so their version 1 decoders stay. Records in storage have no version, since one file holds those of several releases; they grow by tags and flags.

## Outage

`.ci/test-upgrade` measures the longest time between two acknowledgments of one log, with 4 servers, 3 controllers and all clients on 8 cores. Other work kept the machine's load average between 30 and 135, so these are upper bounds.

| From | Stop | Java client of 0.2.0, s | Its browser client, s |
|---|---|---|---|
| 0.1.0 | SIGKILL | 4.5, 4.8, 4.6, 6.5, 11.1, 8.0, 3.8 | No WebSocket |
| 0.2.0 | SIGKILL | 4.4, 7.4, 5.0, 6.2, 10.4, 6.6, 4.1 | 7.5, 5.8, 8.8, 12.0, 7.0, 4.8 |
| 0.2.0 | SIGTERM | 15.4, 8.6, 10.6, 9.2, 10.4, 13.5, 8.7 | 9.7, 12.5, 9.8, 15.1, 14.0, 9.3 |

The last run of each row is of the final code, and the two before it had a load average of 100 or more. Nearly all of the time goes to starting seven JVMs and opening the storage: a server was ready within 0.5 s of listening.

The guess that a clean stop is faster was wrong. Servers without HTTP clients exit at once, the others drain for at least 5 s, and without controllers the shards wait from the first exit. The earlier release does that, so no change here can shorten it, and the runbook names SIGKILL for the shortest outage.

The first runs also had the HTTP users of the 0.2.0 checker, with which SIGTERM took 15.4 s. They parse the number of an offset, and failed on its new suffix. The changelog lists that break.
