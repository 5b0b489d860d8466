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

## Not covered

Entry timestamps, token expiry and certificate validity use the local wall clock, and `ttl-seconds` uses the primary's monotonic clock. Nodes on one machine share a clock but count separately.
