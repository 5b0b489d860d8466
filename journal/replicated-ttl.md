# A TTL that continues across primaries

## Problem

Access times lived only in the primary's memory, so each new primary restarted every TTL, also after a planned handoff. In a review of the design (by a model), an unused log with a TTL of 30 s still existed after 98 s and four graceful restarts. With weekly deployments, a retention of 30 days deleted nothing.

The fix had to keep three properties: a log never expires early, a TTL stops while its shard is out, and an idle log costs no object or message.

## Options

Only the last was built. The others were rejected by reasoning.

| What is replicated | Objection |
|---|---|
| A wall-clock time of the last access, in a property, at most once per tenth of the TTL | The reviewer's proposal. An outage longer than the TTL would delete the logs that were in use, which [was a bug before](HC2-ttl-during-outage.md). A time stamped by a clock that lags expires the log early once the clock is right. The property must be in the summary, so logs with a TTL would no longer share one. It would also show in `getState`, and in the comparison of backups. |
| Each log's idle time, written as it passes | Every idle log needs a timer and about ten writes. A failover loses up to a tenth of the TTL, so more frequent failovers still prevent expiry. |
| **The shard's TTL time, sampled in its stream of records** | A shard that has a log with a TTL is never quite idle. |

The TTL time is the sum of the monotonic time for which the shard's primaries could serve. No wall clock enters it. The index already holds the sequence of each log's last change, so the samples date that change, and a log needs no field of its own. A restored log is a changed log, so backups need nothing either.

A read changes nothing. One that comes more than a margin after the log's last change therefore appends an empty change, and waits for its commit. Without the wait, a primary that failed just after the read would let the log expire early. A log that is read often gets that change ahead of time, and its reads do not wait.

## The error

| Source | Lateness |
|---|---|
| The margin | 4% of the TTL, and at least 0.5 s |
| Old samples are dropped | 1/32 of the TTL |
| A new primary resumes at the last sample | For each change of primary, 1/400 of the shard's shortest TTL, but from one tick to 10 s |

That stays within a tenth for ten changes of primary in one TTL, and with a TTL of 30 days for about 7,000. A log that keeps its primary has its exact time, as before.

## Costs

- One record of a few bytes per sample: every 9 s for a shard with an awareness log, and at every tick for one with a TTL below 20 s.
- A log that is read throughout gets 20 to 40 empty changes per TTL. The first read of an idle log takes one commit more.
- While a shard cannot commit, a log with a TTL can be read only within the margin of its last change. Serving other reads would risk an early deletion.
- After 300,000 samples, which is 35 days, the timeline takes under 5 KB in each checkpoint.
- The upgrade restarts each TTL once more, since older releases wrote no sample.

## Slow commits

A saturated shard's TTLs [stopped](ttl-under-slow-commits.md), which a second clock has fixed.

## An open bug

**Reads below `min-replicas`.** A read must leave a trace that the next primary finds. The empty change could be replicated to the remaining copies without a commit. But a primary that starts below `min-replicas` has no pending tail, takes inherited records for undecided, and would keep one record for each log in every checkpoint. One record that restarts all TTLs would let a weekly outage keep a TTL of 30 days from ending. Neither was built.

## Tests

`TtlFailoverScenarioTest`, `TtlTimelineTest` and `TtlRestartAcceptanceTest`. The simulation now also forbids an expiry within the TTL of a read.
