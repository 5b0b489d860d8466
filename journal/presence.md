# Presence outside the logs

## Problem

Yjs awareness was a replicated log. In the [profile of `tabs`](browser-tabs.md) it was 38% of the appends and half of the deliveries. Each update took three cluster operations and three disk writes, and each opening tab replayed 1,000 states. A log also cannot say who has left, so a recreated provider got its old name back, closed tabs reappeared, hidden tabs timed out, and viewers, who may not append, were invisible.

## Design

**Where the states live.** In the memory of the log's primary, because every client can already find that server, and follows it through a failover. Gossip between gateways would need its own membership of each room. Nothing is replicated: the owners have the values, and resend them.

**What a slow receiver gets.**

| Option | Result |
|---|---|
| One frame per tick, and the whole set after a missed one | Not built: a slow tab among 1,000 would download 170 KB again and again, in front of its edits |
| A set of changed ids per receiver | Not built: each change would touch every receiver |
| One table ordered by the time of change, and a cursor per receiver | Chosen. Receivers with equal cursors share an encoded frame, and a listing is only a cursor at 0. Primary and gateway use the same class. |

Waiting for a writable socket is not enough, since the kernels' buffers hold seconds of a slow link. So a tab acknowledges every 16 KiB, within a window of 48 KiB.

**Identity.** An id per socket would make every failover a leave and a join, and leave a ghost behind a paused server. The id is instead the hash of the client's secret, and each repetition of the request has a higher epoch. Fencing at the primary did not suffice on paper: a gateway that still holds the old socket would resend its value to the *next* primary. It therefore drops a state once it sees a higher epoch of it.

**No flicker.** A new primary cannot know when its set is complete, and making newcomers wait for that would delay every room. Receivers instead keep what a listing lacks for 3 s.

**Earlier providers.** Translating at the server would have taught it the format and clocks of Yjs, elected one writer per room, and let viewers write to a log. Instead, a server that sees a read of the awareness log adds an empty state to the room, and our providers use the log while one exists.

## Measurements

Runs of 20 to 25 s after a warm-up of 35 s, on 12 reserved cores of a busy machine, so the latencies vary, and the CPU includes compilers (24% in one profile). "Log" is `cursors.usesLog=true` on the same build, and the first two `tabs` runs with presence had the longer rounds. No run had an error or a wrong answer.

| 3,000 tabs on four servers of one core | Log | Presence |
|---|---|---|
| Delivery p99, ms | 122, 90 | 8.7, 29, 22 |
| Servers, cores | 3.88, 3.96 | 2.18, 2.76, 2.98 |
| Presence values delivered per second | 13,200, 13,100 | 3,900 |

| `large-room-tabs` | Log | Rounds of 0.4 ms per tab | Rounds of 0.15 ms per tab (chosen) |
|---|---|---|---|
| Edit delivery p99, ms | 42 | 38, 38 | 36, 42 |
| Cursor delivery p99, ms | 82 | 178, 176 | 94, 96 |
| Other rooms' delivery p99, ms | 10 | 10, 15 | 10, 19 |
| Servers, cores | 2.06 | 1.90, 1.60 | 1.75, 1.79 |

Without the large room, the other rooms' p99 was 13 and 5.7 ms, the first while the generator was late. So the target of 1.25 times is missed against the quiet run. Giving the large room its own loops in the generator left it at 10.6 ms. By reading, the cause was the gateway's flushes: one quantum of a fan-out queued hundreds of sockets, which were then written in one piece. The scheduler has since been made to count those flushes, which has not been measured here on a quiet machine.

## Wrong guesses

- **The large room was expected to gain most.** It gained least. Its appends are few, and its cost is the writes to sockets, 31% of the CPU against 2.7% for all presence code, and most of those carry edits. The first interval, of 133 ms for 333 tabs, thus doubled the cursors' latency to save 0.15 cores.
- **Limiting rounds by their watchers** left the bytes unbounded: large values could occupy a loop. A round now also waits 20 ns per byte.
- **Removals were trimmed after each round,** so a flood of joins and leaves was uncharged until then. A state that nobody has read now leaves no removal.
- **The bridge's query parameter** gave one client two producers on one log, which fenced each other. A script that also appended to the awareness log found it.
- **Dropping a superseded state at its gateway** failed when that gateway was cut off until after the tab had closed, as an independent tester (a model) found. The primary now remembers the last epochs of 16,384 removed states, and a receiver ignores a lower epoch in a new primary's listing.
- **Chaining the awareness log's deletion** to the document's wrapped a conflict in a `CompletionException`, which turned a 404 into a 500.

## Not built

A cursor frame could leave with the tab's next edit, at no cost of its own. It needs a hook in the socket's flush, and would save about a third of that room's writes to sockets.

A gateway could forward a primary's frames without holding the room's states, where only one of its tabs is in that room. Each tab would need its own watch, its acknowledgments would have to become the primary's credit, and up to a whole credit would wait at the gateway for each slow tab. The gateway could also no longer hide a lower epoch after a failover. The refusal at half of `http-buffer-size` therefore stays.
