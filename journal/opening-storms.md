# Many tabs that open at once

## Problem

When 12,000 tabs opened within 15 to 20 s on four new servers of one core, the save p99 was 23 to 37 s, although its median was 17 to 52 ms. The median open took 18 s, and a tab saves nothing before it has opened.

## Cause

**The listener accepted one connection per iteration of its loop.** Netty's epoll transport records the descriptor that `accept` returns as the number of bytes read, finds it unequal to the 1 that it attempted, and concludes that nothing more is waiting. A saturated loop runs few iterations, so the kernel's queue of 4,096 overflowed. Tabs abandoned each handshake after a second and tried all four servers, so the few accepted connections were mostly closed already.

The first fix raised Netty's limit of messages per read, which was never the one in force. With it, and with longer timeouts in the tabs, opens among 26,400 tabs still took 31 s. The kernel's `ListenOverflows`, and a trace of each slow tab, showed the rest.

| 12,000 tabs, 30 s after the start, on a shared machine | Open p99, ms | Save p99, ms | Delivery p99, ms |
|---|--:|--:|--:|
| Before | 35,914 | 22,675 | 19,923 |
| 32 accepts per iteration; a handshake has 4 s, and further attempts start later | 107 | 72 | 244 |

The second row also has second sockets for viewers and [merged chunks](tabs-per-core.md#merging-chunks-under-load). A node's own port keeps one accept per iteration, since TLS handshakes must not delay its peers.

## The first ten seconds

The target is a save p99 within three times the warm one, so about 25 ms, when 2,000 tabs open at the same instant on new servers. Each figure is one run of 10 s, and † marks a shared machine.

| Servers | Save p99, ms | With `cluster train` |
|---|---|---|
| Before | 6,128† | 3,949 |
| The changes above | 2,474† | 975 |
| Those, and compilers at normal priority | 2,408†; 2,507, with a late generator | 1,729 |
| Those, and only C1 | | 893, with a late generator |

The target is missed by a factor of 40. In the trained run, the delivery p99 was under 50 ms from the seventh second on. In a profile of an untrained server, loading, initializing and linking classes took about a tenth of the first seconds. The rest is interpreted and profiling code, spread over the whole path. Compilers at normal priority probably take the core from the handshakes that they should speed up.

Not built: a warm-up by handshakes with itself before a server listens. It would cost each start seconds of CPU time, also that of 400 servers on one machine.
