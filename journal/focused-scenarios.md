# Focused random scenarios

## Problem

The whole-cluster simulation passed 60,000 seeds in a row while `salvage` still had five ways to give a wrong answer. A seed spends its faults on a whole cluster, so it almost never lines up the four or five rare steps that such a case needs.

## Options

| Option | Verdict |
|---|---|
| More seeds | 22,000 seeds had found about one failure each time, and 60,000 then found none. |
| Weight the simulation towards salvage | Not built. Every corner would compete for the same seeds, and each change of weights discards the known ones. |
| One shard, a scripted way into the corner, and random steps from there | Chosen. A schedule takes about 0.1 s, and the salvage faults appeared in 6 to 12 of 100. |

Models that wrote none of the code chose the corners, from the documents and by reading.

## Findings

| Corner | Schedules | Result |
|---|--:|---|
| Repeated and delayed salvages | 4,000 after the fix | [Seven faults](recovery-points.md#a-second-seal-that-never-gets-copies), most of them first found by reading |
| Operator commands beside cold recovery, stalls and partitions | 4,179 | None |
| Salvages with bit flips and trims | 265, and 78 targeted | A [known limit](recovery-points.md#review-of-the-third-fix) is wider than was documented |
| Reads, listings and subscriptions beside trim and delete | 521 | None |
| Pipelines with timeouts, cancellation and overload | 1,563 | None |
| Expiry | 409 after the fix | Three faults, found by reading: see below |

Six planted bugs checked the reader and writer scenarios. All were caught, two in under a tenth of the schedules, and one only by a scenario with reads of 9 MB that is not in the suite.

## Subscriptions and expiry

A subscription did not test expiry or start a timer, so after a failover it delivered an expired log, or woke only at the scan, 5 to 10 minutes later. A timer also never moved to an earlier time. And a plain append skipped the subscribers' conditions, although it can create the log. It now tests them only for a log that has such a subscriber, which costs the others a lookup in an empty map.

`list` still shows an expired log until a request or the scan deletes it. Repeating a page until its deletions have committed could starve while logs keep expiring.
