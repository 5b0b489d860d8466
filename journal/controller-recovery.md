# How a controller restarts

## Problem

Raft assumes that a disk never forgets. A controller restored from an old disk breaks that: with one lagging peer it forms a majority that lacks committed configurations. An empty disk under the old identity does the same.

## Options

None of the rejected options was built; they fell to reading MicroRaft 0.9's source.

| Option | Verdict |
|---|---|
| Start Raft at once, and drop vote messages until caught up | Rejected. The node would still acknowledge a deposed leader, since its term is old too. MicroRaft's leader also never lowers a follower's match index, so a rolled-back follower would not be repaired within the term, and it searches for a match one entry per round trip. |
| A new identity at every start | Rejected. Safe, but it needs a running quorum, so a cold start needs a second mechanism, and every restart shrinks the group for a moment. |
| Copy the highest log before starting Raft | Chosen. |

We expected two rules, one with a running quorum and one for a cold start. They are the same count: a quorum of others plus the restarted controller is a majority plus one.

Making a group's first log a snapshot then let bootstrap, a joining learner, a restart and a forced recovery share one path: obtain a log, make it durable, start a node from it. The vote is not stored at all, because a restarted node starts as having voted for itself.

One empty disk counts as an answer. Otherwise a power loss that corrupts one of three controllers would always need an operator, although it is the same single fault as an old disk.

## A failure

Two of the first 500 fault seeds left a learner outside the group for good. The leader had added it, removed it while it was cut off, and added the same identity again; each replay of that removal terminated its node. A node that applies its own removal now takes a new identity.

## What remains

With five controllers, the four that answer may exclude a candidate that holds a forgotten vote. With three, the candidate is always among those that answer. [Arbiters](controller-arbiters.md) later closed that gap, and lowered the count to a majority.

When more than one disk is old, the servers are the last defense. A leader that sees a higher view index from a server commits only a barrier, and stops serving if that commits.
