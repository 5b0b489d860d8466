# Network runtime

## Problem

A server must move over a million small messages a second on one thread, answer in one round trip at low load, and hold thousands of idle connections. `EventLoop` also promises an order: input, then deferred tasks, then one flush.

## Decisions

Only the last two sections were measured. The other choices come from reading Netty's source and from counting copies.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Loop | Netty's `ManualIoEventLoop` inside our own `while` loop | Netty's standard loop runs tasks until its queue is empty or a time quantum ends, so a task that resubmits itself delays I/O. Ours runs 16 generations of tasks, flushes and polls. |
| Output | Encode into a heap buffer, then one copy to a pooled direct buffer per frame | A pipeline codec costs a traversal and a promise per message. |
| Output buffers | Borrowed from a per-loop pool of 8 MiB until the frame is sealed | A buffer per connection needs a timer to release it when idle. |
| Input | One direct buffer and one heap array per loop; a frame that spans reads grows with the bytes received | Allocating by the length field lets 8 bytes reserve 16 MiB. |
| Full socket | Output stays in the open frame | A frame per iteration would queue a buffer and a promise for each 20-byte message, none of it counted by `getQueuedBytes`. |
| Host names | A thread per lookup; the last good answer stays in use | A lookup on the loop stops heartbeats, so a DNS outage would remove healthy servers. |

`onDrained` was first specified to follow only a partial write. A sender that pauses on `getQueuedBytes` within one iteration would then never resume if the socket accepted the whole burst, so it now also follows any iteration that filled a frame.

## A wrong guess

UDP first shared the one receive buffer, which passed on epoll. On NIO the datagram test received nothing: Netty's NIO channel reads a batch of datagrams before it delivers the first, so they overwrote each other. Datagrams now get a pooled buffer each, and `NetworkTest` runs on both transports.

## `sun.misc.Unsafe` on JDK 25

The question was whether to pass `--sun-misc-unsafe-memory-access=allow`, with which Netty uses `Unsafe`. Two runtimes in one JVM exchanged 256-byte `Write` requests and their results over loopback, with 8,192 in flight for 1.5 s and then one in flight for 1 s. The runs alternated, on a 32-core machine that was also compiling.

| JVM option | Million requests/s, runs 1 to 3 | Mean round trip, microseconds |
|---|---|---|
| None | 0.86, 3.01, 4.56 | 106, 105, 93 |
| `Unsafe` allowed | 0.79, 4.45, 4.17 | 109, 108, 100 |

The spread between runs is far larger than any difference between the rows (see below). Netty touches memory once per frame, so little difference was expected. The launch script does not pass the option.

## Heap growth

The slow runs were first blamed on the concurrent compilation, but they recurred. The same benchmark, alternating:

| Heap | Million requests/s, runs 1 to 3 |
|---|---|
| Default, growing on demand | 0.54, 2.68, 0.99 |
| `-Xms256m -Xmx256m -XX:+AlwaysPreTouch` | 4.18, 4.64, 4.10 |

The likely cause is page faults on first use of new heap, which are expensive in a virtual machine; the fixed size and the pre-touch were not measured separately. The launch script sets neither, since an idle server should stay under 200 MB. A loaded server or a benchmark should set both through `GEMLOG_JAVA_OPTIONS`.
