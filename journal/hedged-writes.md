# Hedged writes in the browser

## Problem

With `bench failure pause tabs`, the longest save was 433 to 474 ms. A tab waited 100 ms before it pinged and 200 ms for the pong, and only then connected elsewhere. Lowering those timeouts would make every Wi-Fi stall a reconnection.

## Options

| Option | Verdict |
|---|---|
| Repeat every write that is 30 ms late on a second socket | Not built. Both attempts end at the same primary, so a slow disk or a shard's failover would double the load for nothing. |
| Ping both servers, and move to the one that answers | Needs no second attempt in flight, but costs a distant tab one more round trip. Used for reads and registrations. |
| Ping the own server first, and repeat the write only if that stays silent | Chosen. Where a round trip exceeds 20 ms, no pong can arrive in time, so only the limit on hedges applies. |

The delays start from the longest recent response time, which halves every 2 s. A mean and a deviation, as in TCP, decay per sample, and an editor has too few: one slow save would have delayed its hedges for many more.

The losing attempt is not aborted. If a server answers pings but no request, that attempt is what makes the connection's monitor leave it.

## The registration stays

A first append still waits for an empty one. Sending both at once looked free, since the primary holds an early sequence. But a repeated registration needs a new epoch, and the entries may already have been stored in the old one. Every fault during a first append would then have had an unknown outcome. For the same reason, a registration is never in flight twice.

## Measurements

1,000 tabs on four servers of one core, one run per figure, on a machine that others were using. No run lost or doubled an edit.

| Fault | Longest save, ms | Longest delivery, ms | Longest save before the fault, ms |
|---|--:|--:|--:|
| Pause | 50 | 942 | 5 |
| Crash, viewers reconnect at once | 202; 214 | 207; 226 | 9; 135 |
| Crash, viewers reconnect within 300 ms, and idle ones within 1 s | 121; 171 | 324; 311 | 7; 113 |
| Pause behind nginx, 200 tabs on new servers | 135 | 2,867 | |

A crash costs more than a pause. After a pause only the tabs that write move at first, while after a crash all of the server's tabs open sockets, live reads and presence on three cores. Spreading those gained 40 to 80 ms, at the viewers' expense. It still misses 100 ms: the server's removal alone took 120 ms in that run.

A stopping server now spreads its announcements over 2.5 s. Its only run, like a second one of the pause, met a load average of over 100, with saves of 200 to 600 ms before the fault and about 4 s after it.

Behind a balancer, a viewer had no standby socket, and its next handshake could reach the paused server again. [Server watches](server-watches.md) continue from here.

## Found on the way

- No response acknowledges a presence chunk, so up to 16 KiB of old cursor moves counted as in transit. That would have disabled hedging, and added up to 4 s to a ping's timeout. Bytes now also expire at the slowest assumed rate.
- The first test of the limit passed without the limit. One slow pong had raised the round trip, which suppresses the next write's hedge.
