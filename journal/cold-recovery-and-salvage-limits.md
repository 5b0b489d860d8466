# The exceptions to P1 and P2

## Problem

`docs/guarantees.md` listed exceptions to P1 and P2 that the requirements do not have. A review by a model that wrote none of the code asked of each whether an error could replace the wrong answer.

| Exception | Judgment |
|---|---|
| After a move, P1 rests on the new servers | Inherent in rebalancing: a replaced server cannot keep its replica for ever. |
| One member is rolled back by under a second, and every other disk is lost | It cannot be told from an intact last disk, which P1 requires to recover the shard. Only a round trip to the controllers in every commit would detect it. |
| Two members are rolled back by under a second | **A violation of P1**, since the third disk has every entry. It was wider than the text said: the first two members to compare tails recovered the shard, even if the third was already running. |
| A sealed shard can hide entries | Until an operator confirms the salvage, requests fail, so this is a decision and not a failure. But **the salvage could seal a shard without need**: the client waited only 500 ms after the first server's reply, and a seal is final. |
| `declare-lost` is believed | A confirmed decision. |
| `force-recovery`, and the forgotten vote among five controllers | Stated only on the controllers' page. The guarantees now list both. |

## Two rolled-back members

| Option | Cost |
|---|---|
| Always compare every trusted disk | Closes it. After a power loss that kills one machine, all of its shards wait for an operator, where today they resume. |
| Compare with every member that is running | Free, but the machines of a cluster never start at the same moment. |
| **Wait a bounded time for the third** (chosen) | Nothing if all three return together, and at most `cold-recovery-wait` otherwise. A large value gives the first option. |

The default of 2 s is a judgment, not a measurement. It leaves most of the 15 s allowed for a cold start. Each member now keeps the tails that it has received, and proposes itself only if it precedes them all. The controllers' rule is unchanged, so the model still covers every behavior.

Both cases of `RollbackScenarioTest` fail without the change: the first loses an acknowledged entry. The random simulation had not found it, because its loss budget permits one old disk at a time.

## The salvage

The client now asks the leader which servers are running, and repeats its inspection until each of them has replied. The first version failed at once instead. `lastMemberOfTwoReopensWithEveryEntry` then failed, because the leader counts a server as running for 3 s after its power is cut.

## Not done

A sealed shard could show more of a surviving replica's tail if the controllers kept the new primary's tail at each change of epoch. That adds an unbounded history to the configuration log, for a case in which every member has already lost its disk. A read does not say that its shard is sealed, which needs a change of the wire format; `admin describe` does.
