# A ramp for the primaries of a new process

The ramp has been removed: [the receiver now sets the pace](returning-server.md).

## Problem

A server's return cost more than its crash. In four runs of `gemline` on four servers of two cores, at 36,000 and 45,000 appends/s, the longest save after the restart was 465, 773, 1,075 and 4,256 ms. In the run with logs, saves stayed below 70 ms while the server joined as a backup. They rose when the handoffs began, 3 s later, and stayed high for 4 s.

The `Throttle` paces handoffs by the commit latency of the sender. That hardly shows the receiver's state, because the receiver serves its peers before its clients. So all primaries arrived within about 2 s, at a JVM that needs [about 10 s of C2](ahead-of-time-cache.md) for that code.

## Options

| Option | Verdict |
|---|---|
| A lower fixed rate at each sender | With 400 servers, each sender has about one shard for the receiver, so all would still arrive together |
| The receiver asks for each primary when its loop has time | Not built. It follows the real state, but needs a message and a measure of load. |
| **Each shard has a position on a ramp, by its hash** | Chosen. It needs no coordination, at any size. |

The ramp lasts 2 s for each 1,000 records/s that the sender commits, up to 30 s, so a quiet cluster does not wait. The constants are estimates from the compiler's time, and were not tuned.

## A wrong first version

It started the ramp at each shard's last reconfiguration. On a quiet machine where healthy servers were suspended by mistake every 6 to 11 s, each suspension then started another 30 s. Seven of nine runs did not settle within their timeout, probably for that reason: the three without a ramp did. A suspended server's code is compiled anyway, so the ramp now starts once for each process: when a peer first sees it as a primary, or first could hand off to it.

## What remains

**The gain of the final version is not measured.** Joining as a backup is paced only by the `Throttle`, and cost 70 to 280 ms in these runs.
