# Retries and failover in the browser client

## Problem

A page with the stock provider lost its edits when its own server crashed, and waited out a whole pause of that server. Only the client can repair either.

## Exactly once

Producer headers make a retry safe only while the log remembers the producer. Once it has forgotten, a repeated sequence 0 is stored again. So the client sends no entries at sequence 0: it *registers* with an empty append, and a forgotten producer then shows as a sequence gap. That costs one round trip per log and client. The same empty append fences an aborted write.

The primary assigns entry numbers after the producer's properties are fixed, so a duplicate of an unconditional append cannot learn its numbers. Searching by content would be ambiguous, and making every append conditional would make editors contend. `append` resolves without numbers instead.

## Evicting clients

Every page load is a new producer, and a log has room for about 100,000. The first version relied on an eviction of all idle producers, which was removed because the stock producer cannot recover from it. A long-lived document would then have refused new editors for good.

Forgetting a registered producer is safe, so only those are evicted.

| Option | Verdict |
|---|---|
| Hash each id to one of a fixed number of keys | Not built. A collision could evict a client that has only just registered. |
| A ring with a shared counter | Not built. The editors who open a document together would all conflict on the counter. |
| One registration in 128 removes all but the newest 4,096 | Chosen. It needs no clock, and adds nothing to an ordinary append. |

In one run, a log accepted 150,000 registrations in under 30 s, and then a new client.

## Noticing a slow server

A timeout per request cannot tell a paused server from a large transfer or from a failover within the cluster. So the client pings, and both sides send bodies in parts of 16 KiB, of which each shows progress. Timeouts double when moving does not help; a test moves 60 KB over a link of 30 KB/s.

Pings after 100 ms of silence would cost a server about ten messages a second for each idle tab. They therefore run only within 30 s of a request or delivery. An idle subscriber takes up to about 3.3 s to notice a pause.

A standby connection seemed necessary for a failover within 100 ms. It was not: with a new connection each time, the longest wait after a crash has a median of 52 ms. docs/browser-client.md has all figures. In a trial of four runs before those, the first crash cost 150 ms and one pause 476 ms.

## The overloaded background load

Beside `gemline` at the full rate, the first measurements had many saves rejected as "the shard is overloaded", which `gemlog bench gemline` had never shown. The suspects were the browser, the faults, and primaries left unbalanced by a restart. None was the cause: the earlier figures came from runs of 10 s. On an idle VM with 32 vCPUs, commit `42eaac0` ran for 35 s without a browser or a fault, once for each row.

| Generator's heap | Save p50; p99, ms | Failed operations | Servers' loops busy | Generator's loops busy | VM's wait for its CPUs |
|---|---|--:|---|---|--:|
| 3 GiB, the default | 2,768; 4,980 | 109,134 | 85% to 89% | 76% to 85% | 72 s |
| 16 GiB | 36; 419 | 246,363 | 85% to 93% | 86% to 97% | 4 s |

The full rate was thus at the capacity of both sides. In 3 GiB the generator also collected garbage continuously, so the browser benchmark gives it 8 GiB.

## A stopping server

The client used to close its socket as soon as the server announced its stop, and repeated the open append elsewhere. A duplicate takes two round trips to the primary. The append now completes on the old socket while the client connects to the next server. Its gain was not measured separately.

## The second measurement under load

Commit `a34bfaf` misses every target at the full rate, although no edit was lost or doubled. Those faults ran in this order on one cluster, during 400 s of load. The smaller load ran on a shared machine, without a failed operation.

| Signal | Target, ms | Full rate, ms | Before the fault, ms | 25,000 appends/s on four servers, ms |
|---|--:|---|---|---|
| SIGKILL | 100 | 329, 495, 277, 322 | 89 to 212 | 153, 107, 193 |
| SIGSTOP | 500 | 503, 622, 589, 573 | 85 to 173 | 400, 383 |
| SIGTERM | 100 | 440, 531, 958 | 197 to 643 | 39, 47 |

The full rate was not sustained. The generator fell 87 s behind, 11.6 million operations failed, and the VM waited 72 s for its CPUs. The larger heap thus did not cure the overload. SIGTERM, which came last, was slower than in [the first measurement](yjs-provider.md#failover-under-load), and so was the time before its faults.
