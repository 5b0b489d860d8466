# epoll or io_uring

## Problem

System calls are a fifth to a half of a server's event loop, and 57% of the HTTP thread. io_uring submits the operations of a whole iteration in one call, so it looked like a gain without a redesign.

## What was built

Commit `ea2009e` added Netty's io_uring transport: one multishot receive per connection, into a ring of 64 buffers of 128 KiB per loop, with a single issuer and deferred task work. The loop's one shared receive buffer cannot be used, because the kernel fills the buffers of many connections at once. `NetworkTest` and `EventLoopTest` passed on it.

## Measurements

Three servers of 2 cores on an 8-vCPU AMD EPYC VM with Linux 7.3 and a real disk; the generator and the controllers had the other two cores. The transports alternated, with 10 to 12 s measured after 20 to 35 s. The hosts were contended (about 5% steal), so compare only within a row. `gemline` had 100,000 logs and 5,000 active ones. No run had an error or a violation.

| Workload | io_uring in | Figure | epoll, runs 1 to 3 | io_uring, runs 1 to 3 |
|---|---|---|---|---|
| `append-only`, peak | Servers | 1,000 appends/s | 171, 191, 146 | 141, 143, 152 |
| `append-only`, 1,000/s | Servers | p50, ms | 1.3, 1.3, 4.9 | 1.2, 1.3, 4.8 |
| `append-only`, 50,000/s | All | p50, ms | 9.1, 6.9, 5.5 | 10.4, 8.2, 4.4 |
| | | p99, ms | 96, 70, 61 | 114, 131, 61 |
| | | Server cores | 2.31, 2.31, 2.35 | 2.26, 2.19, 2.26 |
| `fleet` | All | p50, ms | 4.7, 3.4, 3.9 | 3.9, 2.1, 3.6 |
| | | p99, ms | 51, 92, 56 | 50, 46, 36 |
| | | Server cores | 1.76, 1.96, 1.95 | 1.78, 1.81, 1.99 |
| `gemline`, 3,000/s | All | p99, ms | 96, 73, 45 | 29, 28, 20 |
| | | Client cores | 0.92, 0.93, 0.93 | 0.86, 0.84, 0.85 |
| `gemline`, 3,000/s | Servers | p99, ms | 81, 38, 81 | 43, 24, 44 |
| `gemline`, 10,000/s, on a later commit | Servers | p50, ms | 16, 23, 23 | 25, 14, 23 |
| | | p99, ms | 48, 100, 95 | 115, 51, 63 |
| | | Server cores | 2.76, 2.80, 2.81 | 2.95, 2.91, 3.02 |
| `http`, HTTP/1.1 (one run) | All | 1,000 appends/s | 45 | 43 |
| `http`, one log to 15,000 subscribers (one run) | All | Delivery p99, ms | 720 | 1,167 |

A first series at 100,000 appends/s overloaded the machine with either transport, and io_uring fell further: 68,000/s with timeouts against 116,000/s while working off a backlog. Moving the data to `tmpfs` to avoid the noisy disk made both worse, probably because the first touch of a page is slow in these VMs.

## The wrong guess

The cost of a system call is not its entry. In the HTTP thread under epoll, `tcp_sendmsg` was 38% and `tcp_recvmsg` 7%; under io_uring they were 34% and 8%, inside `io_uring_enter`. Batching the entries took the kernel's share from 57% to 51%, and handling the completions in Java took that back. The native protocol already sends one frame per connection and iteration, so it had even less to gain. What removes the cost is fewer TCP segments, which is why [HTTP/2](http-gateway.md) was built.

## Decision

epoll stays, and commit `839bc95` removes io_uring. It saved no CPU, and its peak was lower in two of three pairs. Its one consistent gain was the p99 of `gemline` at 3,000/s, in six of six pairs. The cause was not found, and the gain did not hold at 10,000/s on a commit that lowers the compiler's priority.

That is too little for a setting, which would double the transports to test under faults:

- Writes complete in a later iteration. The SSE code takes an incomplete write for a slow reader, and a `Goodbye` relies on a write that precedes the close.
- Netty's handler polls completions up to 128 times before it returns, which delays the flush and the group commit that follow an iteration's input. That may explain the lower peak; it was not tested.
- A waiting loop counts as I/O wait by default: a mostly idle machine showed 71%.
- The client library would depend on three more jars.
