# Timers as a cache of deadlines

## Problem

An idle log expired or was trimmed only where a primary held its timer. A new primary [had none for 5 to 10 minutes](expiry-after-a-failover.md), and a log [beyond the timers' memory](retention-beyond-the-timers.md) never got one.

## Options

| Option | Verdict |
|---|---|
| No limit on timers, since the log index charges 256 bytes for each expiring replica | With names of 512 bytes on a server that is every shard's primary, they would take three times that. |
| Hide expired logs in the feed and the quotas | The delete must still be reported, and the disk freed. |
| Scan continuously | A short retention would wait behind every long one, and an idle server would read its disk for ever. |
| Find the earliest deadline in the index, and scan only then | The index has no timestamps, so it misses retentions by age. |
| **Keep the timers that are due first, and scan when an evicted one is due** | Chosen |

One sorted set per partition decides the eviction, so the far timers of one shard cannot crowd out the near ones of another. A log within its `retain-entries` needs no timer. An evicted timer loses its exact access time, and the replicated upper bound applies, which is never early.

A scan reads the names in hash order, as the change feed does. The old one listed them alphabetically, which read every run for each page. All shards take turns, with pauses of nine times a step's duration. A new primary starts 0.4 to 0.8 s after its takeover, and only if the shard has such logs. A step of the deletion clock starts one too, which replaced waking every timer each 10 minutes.

## What failed

With 3,000 long retentions, the first version trimmed the short ones late. Every new timer asked for a search by time, only 16 of those could start per tick, and the rest were postponed in competition with the short ones. A new log now needs no search, and 256 checks wait for a free slot.

## Costs

A timer takes 224 bytes instead of 168. The scan after a failover reads the same names as before, but sooner, with up to a tenth of one worker. Its effect on saves at full size was not measured.
