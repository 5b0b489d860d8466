# Failover at peak load

## Problem

At 250,000 appends/s on three servers of two cores, a pause delayed saves by 1,090 ms in the median, although the server was removed after 420 to 520 ms. The longest save is the oldest one. If the backlog were served oldest first, and faster than new writes arrive, it would take the removal time plus a few milliseconds.

## The timeline

A temporary probe counted each event loop's messages by type every 50 ms, beside each thread's running and waiting time and `-Xlog:deoptimization=debug`. It showed:

1. One survivor took over nearly every shard of the failed server, because it noticed the failure a few milliseconds earlier. It then had 180,000 writes/s as primary, and the other 70,000.
2. The clients' repeated writes reached the new primaries before those had committed their first record, and were refused. A refusal halves a shard's window, and the repetition queued behind all newer writes of the connection. In one run, the hottest shard starved like this for 8.7 s.
3. A client repeated one shard's whole backlog before the oldest write of the next.
