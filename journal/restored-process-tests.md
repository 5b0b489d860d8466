# Tests of real processes run with the default timeouts again

## Problem

Fourteen classes ran with timeouts of 30 s and without suspensions or drills, and `FailureBenchmarkTest` with similar ones. Each had once failed on a busy machine. A review of the history (a model) pointed out that reboots, salvages, partitions, tenants and two killed members then never ran on real processes as a user runs them.

## What the tests had assumed

With the defaults and no other change, all fourteen passed a first run on five crowded cores. None hid a bug that showed there. They assumed that a placement lasts, which nothing promises: any stall may remove a member for a moment.

| Assumption | Replacement |
|---|---|
| A shard has three members when the test selects them | `waitForThreeMembers` directly before the fault, and `waitUntilSettled` where the test counts shards |
| An append has three copies | `appendWithThreeCopies` demands three. It repeats the append, at most twice, only if the configuration has changed meanwhile. |
| Killing the members kills every copy | The test reads the configuration after the kill, and starts over if another server had been given a copy |
| A write waits for a paused member, or for a new witness | The controllers are paused for that step |
| One particular spare becomes the witness | The other is down until then |
| A shard has two backups | Backups and witnesses together |

`ConnectionLimitsAcceptanceTest` keeps the long timeouts. It expects particular refusals from one primary, whose heap of 192 MiB it fills. It passed one run with the defaults, but a moved primary would make it hang. `LimitSweepTest` overloads servers under the defaults.

## What a review found weaker

An independent reviewer (a model) read the changes, and found three:

| Test | It would have missed | Now |
|---|---|---|
| Decommissioning a dead server | A command that returns before the copy, since the test waited for three members | The former spare must be a member at once |
| `admin wait`, `admin describe` | An early return, and a witness on a healthy cluster | `QuietClusterCommandsTest` has the old assertions, with the long timeouts |
| The descriptor limit | Two short appends in each of 20 rounds | Two in all |

## Two bugs of `bench failure --timeline`

- A needless suspension just before the fault left the faulty server without primaries, and the timeline without a takeover. The fault now waits until that server has one.
- The last events of a drill carry no version, and counted as steps of the failover. Such an event now counts only after its shard's new configuration. `TimelineTest.lastStepsOfADrillBeforeTheFaultAreIgnored` shows it.

## The demo

Its pipeline had fallen from 256 to 16 edits, because the client rejected saves after the kill on a slow machine. [The client](admission-under-overload.md) now gives a failover's backlog its whole timeout, so it is 256 again.

## How it was checked

Three or four test JVMs and a simulation shared five cores. A script also stopped a random server about every 1.4 s, for 20 to 100 ms, and one time in fifty for 500 to 900 ms. Each converted class passed one to four such runs. That cannot exclude a rare failure: a stall of over 400 ms that ends between a test's selection and its kill still changes what the test does.
