# Ten thousand subscribers of one log

**Problem.** `fan-out` met its delivery target in one run, but "other logs unaffected" had not been measured. Each append sent 9,500 messages in one task. With three servers, every save needs that event loop, as its primary or as a backup.

The figures are from one 8-core VM without pinning, 15 s each, at 950,000 deliveries/s.

| Design | Save p99 over all logs, ms | Delivery p99, ms |
|---|---|---|
| No subscribers | 10 | |
| All deliveries in one task | 43, 48 | 67, 61 |
| Rounds, in slices of 128 KiB | 12, 11 | 85, 76 |
| The same, and a grant of credit starts no read at the tail | 12, 18 | 73, 57 |
| The same, in slices of 512 KiB | 14, 13 | 41, 32 |

**Decision.** Rounds in slices of 512 KiB. A round goes through the subscriptions by connection, since slices in the order of subscription would write to every socket in every slice. Entries that commit during a round share one message in the next.

**Wrong guess.** With small slices, deliveries got slower. The guess was that the subscribers, which all grant credit at the same entry, found themselves behind a pending round and read the storage. They did, but fixing that gained little. The cause was arithmetic: an iteration with other traffic takes about 0.4 ms, so 128 KiB slices allow 320 MB/s, and the log needs 275 MB/s.

The random simulation has too few subscribers to reach this code, so a scenario test covers it. Once, 500 seeds also passed with the limits patched so that every delivery was a slice of its own, and every read above 100 bytes was split in halves.

**Not built.** One message for all of a connection's subscriptions to a log would cut those bytes by 99% here. It needs a new protocol version, and gains nothing where each subscriber has a connection of its own.

## Subscribers that fall behind together

In `large-room`, a flush of 10,000 edits leaves thousands of subscribers behind the feed. Each read and encoded the same entries on a worker, and the workers took the core that the loop needed.

| Design | For | Against |
|---|---|---|
| A feed with 256 subscriptions always retains its last 2 MiB | A prototype cut the other logs' p99 from 242 and 225 ms to 38 and 65 | The memory stays taken while nobody lags, and a new primary has nothing to retain |
| Subscriptions share the pages that they read (`SharedPages`) | It works at any distance from the tail, also after a failover, and holds memory only while several are reading | The first readers of a page all read it |

We chose the second. A subscription tests for a trim before it takes a page, and entries never change, so nothing invalidates one. One run of 22 s each, with one flush, on a busy machine:

| | Before | After |
|---|--:|--:|
| Read workers, cores | 0.86 | 0.12 |
| Other logs' p99, ms | 131 | 51 |
| Their seconds with a p99 above 100 ms | 6 | 1 |
| Open p99, s | 1.5 | 3.1 |
| Delivery p99 of edits, s | 6.0 | 6.0 |

The higher open p99 is unexplained. Writing to sockets is now 70% of the loop.
