# The load generator and its checker

## Problem

The generator has to offer about a million appends per second, or 150,000 with 2 million reads and deliveries, resolve a median of 0.5 ms, and check every answer. A recorded history of such a run is tens of gigabytes, so the check has to be online and in bounded memory.

## Who owns a log

| Option | Outcome |
|---|---|
| Each client event loop owns some logs, and paces its own operations | Rejected on paper. Nothing would be shared, but one log's 10,000 subscribers would sit on one thread, and a slow callback would delay the schedule. |
| Each pacer has its own Zipf distribution | Rejected on paper. With P pacers the hottest log gets about 1/P of its share, so adding threads or machines would make the workload easier. |
| Each pacer takes the ranks congruent to its index, at a rate proportional to their weight | Chosen. The union is the original distribution, and the same rule partitions the logs among machines. One thread appends to a log, so pipelined conditions are issued in order. |

## What is checked, and how

| Option | Outcome |
|---|---|
| Record a history and check it afterwards | Complete, but too large at these rates. |
| One writer per log, with the entry number predicted in the payload | Cheapest, but excludes contended appends and several writers. |
| A sum of hash(entry number, append id) per log, cancelled by the read-back | Chosen. It is constant in space and independent of the order of acknowledgments. It names the log, but not the entry. Two sums suffice under trimming, because trims fall on the boundary between them. |
| A direct-mapped table of recent (log, number) to append id | Added, since the sums say nothing about what readers and subscribers saw. The first sketch had a 32-bit tag, which works out to a false violation in about one of 140 runs of 30 million appends; it has 44 bits. |

`LoadGeneratorTest` plants twelve kinds of wrong answer in an in-memory store, and requires a violation for each.

## Smaller choices

- A conflict is an answer: it is timed, and counted apart from acknowledgments. It is not retried, since retries would make the offered load depend on the answers.
- Rates come from completion times, and latencies include the operations that finish after the period. Otherwise a stall at the end of a run would disappear.
- The longest save is kept per 10 ms of due time. A per-second histogram by completion time cannot say which saves a fault affected.
- Peers get short failure timeouts in fault runs only, on a fresh deployment, so that their peak rate is not measured with timeouts that overload could trip. Gemlog keeps its defaults in both.

## The generator's own limit

With a driver that acknowledges at once on the calling thread, `append-only` reached 0.54 to 0.68 million appends/s on one pacer, 1.0 to 1.5 million on two and 2.2 to 2.3 million on four, checks and recording included (32 cores at a load average of 18 to 28). The guess that two pacers were held back by false sharing was wrong: the rate grows linearly, and the profile is spread over many methods. `append-only` therefore uses three pacers. At 1,000/s the generator added 0.017 ms at the median.
