# Two bounds of the time

## Problem

The [cluster's clock](cluster-clock.md) took the earlier reading whenever it was in doubt. That is safe for a deletion. It is the unsafe direction for a timestamp, which a retention later compares with the right time, and for a token's expiry. Independent testers (models) [lost entries](slow-clock-trims-new-entries.md) and [passed an expired token](slow-clock-accepts-expired-token.md) that way.

## Decision

`getDeletionMillis` stays the lower bound. `getLatestMillis` is the upper one: the later of two values.

1. The median of the last reading of every node, however old, carried by the monotonic clock. An isolated server no longer falls back on its own clock.
2. A *floor*: the highest deletion time so far, or the stored time, carried by the monotonic clock. It covers a step back of all clocks, also across a restart of all nodes.

| Question | Option | Verdict |
|---|---|---|
| What raises the floor? | The median | After a year's jump ahead and its correction, all timestamps would stay a year ahead. |
| | The deletion time (chosen) | It never follows a large step ahead. |
| Two middle values | Always the later | One fast machine with two of four nodes would stamp the future, which a log never forgets. |
| | The later, unless only the earlier is within 2 minutes of the floor (chosen) | |
| When does the floor yield? | Never | Our first plan. The fault model has monotonic clocks that run twice too fast, and the floor would run away with them. |
| | At 0.1% or 1% | The same, and a correction of a minute would linger for hours. |
| | At half speed while it leads by at most 2 minutes (chosen) | It absorbs that drift, and never goes back, so no expired token returns. |
| A larger lead | Follow the clocks after a while | Nothing shows which side is right. It raises the alert, and `admin confirm-time` settles it. |
| Certificates | The upper bound | With a wrong stored time, a server would drop the controllers that could correct it. They keep the median. |

Nothing was benchmarked. A reading of either bound costs the same two clock calls as before.

## Why 2 minutes remain

The manual said both that a clock jump deletes nothing early, and that it can be 2 minutes early. For an expiry time the first cannot be made true: after a restart of all nodes, clocks that are a minute ahead look exactly like a minute's longer outage. Refusing every step would need an operator after each restart, and catching up slowly only postpones the same error. A TTL uses no wall clock, and is never early. The manual now says which is which.

## Costs

A cluster whose stored time is wrong and ahead, from a bootstrap with wrong clocks or an earlier release's `confirm-time`, stamps that time and refuses tokens with 503 until `admin confirm-time`. Controllers test tokens by their own clocks, so that command works.
