# One wrong clock

## Problem

Log expiry and session expiry read the primary's wall clock. In a scenario where it jumps a year ahead, logs with `expires-at-millis` were deleted at once, a retry was reported as unknown, and the shard's horizon moved a year ahead, after which no session expired. With the clock a year behind, nothing expired. All six cases of `WrongClockScenarioTest` failed before the change.

## Options

Only the last was built. None was benchmarked.

| Option | Verdict |
|---|---|
| Ignore jumps, by anchoring the wall clock to the monotonic clock at the start | Fails for a server that starts with a wrong clock, and ignores the correction |
| Backups refuse a deletion that their clock contradicts | One slow clock would block the shard, and a sole member has no backup |
| Use the clock of the controllers' leader | One wrong clock would then affect every shard |
| Use the clocks in `Hello` alone, with no change to the protocol | A reading taken at boot, when clocks are most often wrong, would count for the life of the connection |
| Put the clock in heartbeats | Our first plan. Datagrams negotiate no version, and controllers send none |
| The median of the server's, its peers' and the controllers' clocks, read by `Ping` every second | Chosen |

Network delay makes a reading too early, and so does the choice between two middle values. Both errors only delay an expiry. Writes use a value that is updated at each tick, so they read no further clock.

## Horizons that are already ahead

A horizon must never fall, because the receipts below it are gone. If it is ahead of the cluster's time, the primary counts on from the horizon with its monotonic clock. We rejected doing that always, as the maximum of both times: a fast monotonic clock would move healthy shards ahead for good.

## Effect on the tests

The scenarios for writes with a future date made one server's clock jump. After the change they would have passed without producing such a date, so they now move every clock.

## When most clocks are wrong

One bad time source moves every clock, and the median then deleted every log with an `expires-at-millis` at once: four of the six cases of `ClockStepScenarioTest` failed. Deletions now use the earlier of the median and a limit, which advances with the monotonic clock from a time in the configuration log.

| Question | Options | Choice |
|---|---|---|
| Who advances the stored time? | The leader, by its own monotonic clock; any server | Any server, by compare-and-set, every 30 s. With the leader, each outage of the controllers would have needed a confirmation, although the servers had observed that time. The first value is a median too, and not one controller's clock. |
| What does a server store? | Its limit; its deletion time | The deletion time. Limits would follow the fastest monotonic clock of the fleet. |
| Which steps pass? | None; a fixed tolerance; a budget | A budget of 2 minutes that refills at 1% of the elapsed time. Without any, each restart of the cluster would need an operator. A fixed tolerance would let 20 jumps of a minute add up. |
| Should a large step be caught up slowly? | | No: a wrong clock would then delete early by that rate, without any operator's action. |
| What does the operator confirm? | The cluster's clock; the time of the operator's machine | The latter, so that the command is harmless while the cluster's clocks are still wrong. |

The cost: no node can tell a long outage of all nodes from a jump during a short one. After an outage of over 90 s, logs expire late by its length until `admin confirm-time`. On real processes that restarted 30 days ahead, a log with a day left survived, the status named the command, and the log expired after it.

At first the stored time never fell. An operator can now [lower it](confirm-time-from-a-fast-clock.md).

## Not covered

Timestamps and tokens later got [a bound of their own](time-bounds.md). `ttl-seconds` uses the primary's monotonic clock. Nodes on one machine share a clock but count separately.
