# Saves first

## Problem

At the full `gemline`, a pause cost a save 288 and 1,013 ms in two runs, and 528 and 3,601 saves failed. Saves are a third of a saturated loop, but the loop gave every kind of work a share, and read its peers once in an iteration of 4 to 8 ms. A save waited for four or five of them. The threshold of silence also [rose with the load](suspensions-near-saturation.md), to 145 ms in that run, because five servers could not carry the peak.

A temporary probe timed the phases of every iteration in the servers and the clients, and each step of a failover, on one monotonic clock. The runs are on an idle VM with 32 AMD EPYC vCPUs, unless they say *busy*. [The table](failover-at-the-full-peak.md) has the result of all changes together, and each one's own gain.

## The trade-off

An iteration reads and flushes 64 client sockets, which takes about 1.3 ms whatever they carry. Short iterations therefore cost capacity, and long ones latency. Peers are few, so serving them often is cheap.

| Option | Verdict |
|---|---|
| A short limit on every iteration | With 3 ms, the servers lacked capacity without any fault. With 5 ms, the busiest still did. |
| [Turns of client sockets](event-loop-structure.md#turns-of-client-sockets) | Built earlier. It costs two `epoll_ctl` for each socket and round, and a response can miss its turn. |
| A second selector for the peers | Netty cannot block on two, and a connection's role is known only after its `Hello` |
| A connection of their own for writes | Not built. It doubles the sockets, which are the fixed cost. |
| **Keep one long iteration for clients, and read the peers' sockets within it** | Chosen. A write is read at the start of an iteration, commits during it, and its response leaves with that iteration's flush. |

## Design

- Tasks have a priority: writes and held input, then deliveries, then reads. The last two get what writes leave of the iteration, and at least 0.8 ms. Each queue leaves a quarter of the time to the later ones, so none starves.
- An iteration is limited to 4 ms. The limit rises to 10 ms while tasks are left over, and is at most twelve times the flushes that it amortizes. A client's loop has none, so a failover's subscriptions delay its results by under a millisecond at a time.
- Every 0.6 ms between tasks and flushes, the loop reads its peers and heartbeats without the selector, runs the due timers, and flushes the peers. An empty read takes about a microsecond. The interval grows with the number of peers, and with the limit, to 2.1 ms.
- The threshold of silence still follows the lateness of its timer. That is now 0.6 ms at the peak, so it rises only where a loop waits for a core.

## What failed

- **A fixed limit.** With 5 ms and peers served every 0.3 ms, the first version collapsed without a fault, with saves of seconds. At 0.7 ms its p50 was 60 ms, and without that service 16 ms. Serving peers costs about 4% of the loop, which it did not yet have. The limit that rises and [cheaper requests](request-cost.md) came together.
- **The generator hid the priorities.** In those runs saves and reads had the same latency, to the millisecond. One limit of outstanding operations covered both, so a backlog of reads stopped the generator's saves. Each kind now has its own limit. Earlier figures of overload include that wait.
- **One backlog for all long tasks.** The task that starts a failover's subscriptions shared a sixteenth of the time with the reads of 64 connections. They took 4 s to start, and a delivery 9 s (*busy*). Each priority has its own now.
- **Giving held input as much time as the sockets took.** That was meant for a thousand clients, but a failover's backlog also arrives as input. Iterations reached 65 ms, and every response waited for their end. The time now follows the flushes, and a response that has waited for 5 ms during the input leaves at once.
- **A fixed minimum of 0.8 ms.** Among 402 servers, whose loops wait for a core half of the time, the rest of an iteration exceeds every limit. The hottest log's server then refused 560,000 reads, against 85,000 in 0.3.0, and its deliveries were 34 s late against 6, in one run each. The minimum now rises with the limit, to 3.8 ms.
- **Batched flushes ran before the reads** of the same iteration, which then flushed the same sockets again: 2.2 µs for each append.
- **Serving peers from Netty's callback** [halted servers with several partitions](nested-tasks-halt-a-partition.md).

## Costs

A server that lacks capacity now delays reads and resubscriptions by seconds, where it delayed everything. A read costs its server memory while it waits, and 1,000 of them add 0.25 ms to a collection.

**Tests.** `FairSchedulerTest`, `NodeConnectionsTest`, `LoadGeneratorTest`.
