# Witnesses

## Problem

Six servers ran under load, four lost power, and 2 s later all did. One of the last two returned with an empty disk. About 2,000 acknowledged appends were gone, and a tenth of the logs were sealed: a sole member had acknowledged them although another server was running. `min-replicas=2` did not help, since it was tested when a write arrived and not when it was acknowledged.

## Design

The compare-and-set that removes a member names *witnesses*, as many as the shard has fewer members than targets. Commits and read confirmations wait for them as for backups. The copy count is members plus witnesses, and only a count of 1 uses the floor.

A witness stores a *segment*: the records after the primary's commit point at the start of its stream. The primary starts that stream when it installs the configuration, before it commits anything under it, so the removed member holds the segment's start. A learner can be a witness as well, which gives a cluster of three its third copy while a returning server still copies.

The configuration also lists the *former copy sets*: the members and witnesses of each configuration since the shard was last at full strength. Their servers are the *former holders*. Segments and removed replicas stay until the shard is at full strength.

An acknowledgment reports the copy count at its commit. A retry that is answered from a receipt does not know its record's sequence, so it reports a lower bound: the higher of the member count and the size of the smallest copy set.

## Options

| Question | Option | Verdict |
|---|---|---|
| What a witness stores | Uncommitted records in the ordinary suffix | No new code, but they stay in memory and in every checkpoint, for a minute or more. |
| | An ordinary replica that starts at a snapshot | Needs the sessions in every failover, indexes every log, and its transfers are in key order, so an interrupted one is not a prefix. |
| | **Each record as one entry of one log**, in a storage slot of its own | Chosen. No change of the disk format, one index entry, and any part of a copy is a valid prefix. |
| Where the start is recorded | In the configuration | Only a lower bound, and the list grows with every replaced witness. |
| | **In the segment** | Chosen. It is exact, and the configuration only says whom to ask. |
| Who chooses | Placement, in advance | The controllers learn of a failure seconds after the primary. |
| | **The proposer, among the peers that it watches** | Chosen. A server watches at least five, and two more for each that has failed. Before it continues alone, it names any peer that has not certainly failed. |

## Below `min-replicas`

| Option | Verdict |
|---|---|
| Commit, but withhold the acknowledgment | The first design. Readers then see entries with one copy and the floor rises, so one lost disk seals the shard of a user who asked for two. |
| Never propose fewer copies | Simplest, but reads stop too, which the release served. |
| **Commit nothing** | Chosen. A new primary still serves reads of every log that its inherited records do not touch. The controllers keep the floor that a sole member *raised* apart from the one that it proposed, so a recovery knows that nothing committed alone. |

The first version counted learners as future copies, and so added no witness while one streamed. With `min-replicas=3` nothing committed, the learner waited for a commit, and 38 of 600 seeds never converged.

## Cost of a failover

A witness must receive and sync the backlog of the outage before anything commits. With `append-only` at 100,000/s on 6 servers of 2 cores and a paused server, alternating with the release:

| Build | Longest append, ms | Release in the same series | Acknowledged with under three copies |
|---|---|---|---|
| First, with a third of the heap young (a contended host) | 1,306, 906, 867 | 936, 487, 492 | 0, against 227,000 to 367,000 |
| Young generation fixed at 64 MiB, records wrapped without regrowth, no stream for a retry's copy count | 548, 533, 498 | 409, 367, 401 | 0, against 185,000 to 209,000 |

The first guess was deoptimization of the follower, which now sees two kinds of log. A log of deoptimizations showed few, but young collections of 12 to 20 ms on a heap that kept growing. The three changes were timed only together, and the two series ran on different hosts.

About 130 ms remain. Streaming to the witness from the first suspicion would hide them, and was not built.

A restart of the whole cluster with 2 million logs takes 5.6 to 5.8 s until the last append completes, against 4.6 and 4.8 s (and 6.6 s on a contended host). [Most of that had other causes](cluster-restart.md).
