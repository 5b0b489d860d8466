# Trusting a disk that returns

## Problem

The controllers kept one disk id per server. After one start on empty directories, every intact disk counted as lost, and a salvage sealed shards that lacked nothing.

## Options

| Option | Outcome |
|---|---|
| Refuse an empty disk until an operator confirms it | Rejected: replacing a failed disk would need a command. |
| Lower `trustedSinceIncarnation` again | Wrong: the returning disk would stand for members that wrote to the temporary one. `testing/model/check RESTORED_RANGES` shows it. |
| Remember each replaced disk with its incarnations and last reported position | Chosen |

If a configuration still names an incarnation, every commit under it needed that incarnation, and its disk has not been written since. That equals a server that was down. If the shard went on meanwhile, its configuration no longer names the incarnation, and the trust has no effect.

A copy of a disk has its id, and is told apart by its incarnation: see [V6](V6-start-on-an-older-copy.md).

A container that restarts without its volume formats a new disk each time. Dropping the oldest of the eight records would drop the real disk, so the one with the lowest position goes.

`testing/model/disks.pml` passes with two disks and a copy of each, five starts and any rollbacks (1,607,335 states). It was written after the code, and covers the trust rule alone, not its combination with replication. For that, `RandomDiskExchangeScenarioTest` passed 300 seeds (`-Dscenario.seeds=300`).
