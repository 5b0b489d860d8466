# Large messages in a small heap

## Problem

A server with 512 MiB of memory, and so a heap of 308 MiB, exited once in the test that stores twelve Yjs updates of 8 MiB and sends one to 20 editors. With `-Xmx240m` and `-Xmx200m`, the first run of each ran out of heap.

Four heap dumps held only 139 to 164 MiB, mostly in about 15 arrays of 8 to 11.5 MiB. G1 gives each three regions of 4 MiB. The budget charged a few of them at their length, and the others not at all.

| Holder | Arrays in one dump, at most | Change |
|---|--:|---|
| Records, memtables and checkpoints | 8 | Charged at their size in the heap |
| HTTP bodies, and the batches copied from them | 4 | The body is freed once its batch exists, and the charge is rounded. |
| An entry, its body, its base64 and its event | 3 | Only the entry stays. It is encoded in parts of 24 KiB as each client reads. |
| The writers of flushes and merges | 2 | They write a large change in steps. |
| Received frames | 2 | Released before their last message is handled. `LargeFrameGate` makes those from nodes take turns. |
| A frame being encoded | 1 | It goes straight to direct memory. |

The changes were not measured one by one.

| Heap | Before | After |
|---|---|---|
| 240 MiB | Failed, one run | Passed, one run |
| 200 MiB | Failed, one run | Passed in six runs of six |
| 168 MiB | | Failed in five runs of five |

The minimum shares alone take 181 MiB, so 168 MiB cannot be safe.

## Rejected by reasoning

- **Regions of 1 MiB** would suit this test, but an entry of 1 MiB would then take twice its size.
- **The serial collector** rounds nothing, but its full collections outlast the failure timeout.
- **One pool for all large messages** could deadlock: a body would hold the memory that its own record needs.

## Waiting instead of 503

The stock clients lose an edit on a 503, so everything large now waits in one queue.

- **One body always has memory.** Responses and the first bytes of waiting bodies could otherwise take it all. So 32 MiB hold two uploads of 10 MiB, or one and a page of that size.
- **HTTP/2** stream windows are now ours. Netty's would reset a client that ignores its window, instead of telling it why.
- **A WebSocket** is not read while its only incomplete body waits.
- **A read** learns its size from its result. A result without memory is dropped, and read again with a reservation. Equal reads share one request and one page.
- **Native clients' large frames** take turns too. With the lower share, one of eight writers was once disconnected until its timeout, on a machine at a load average near 100. On two cores, that test lost 267 connections before the change and 41 after, which includes those of its crash.
- **A fixed wait was wrong.** On a loaded machine, one of eight uploads got 503 while the queue was advancing. The timeout now restarts whenever another body completes.

The first encoder put the carry of split text into base64 events too, so a reader got some bytes twice. The test with the stock client found that.

## Shares that add up

The minimum shares took about 290 MiB of a budget of 183 MiB. They are now lower, and the other shares divide what they leave. That costs the smallest server capacity: its index holds 150,000 log replicas instead of 660,000. From a heap of about 1.1 GiB on, nothing changes.
