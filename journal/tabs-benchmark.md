# A benchmark with one socket per tab

**Problem.** Every workload shared a few Java connections, while Gemline's editors are browser tabs. A first script with one real client per tab showed that pings and single writes dominate a gateway, but the real client needs about 1.5 cores per 1,000 tabs.

| Option | Verdict |
|---|---|
| Real clients only | Kept as the reference. 6,000 tabs took 8.3 cores, so 100,000 are out of reach. |
| A separate program, like `bench http` | Not built. It would have needed its own search, faults, partitions and result files. |
| A second implementation of the generator's interface, `Load` | Chosen. It takes 0.3 cores per 1,000 tabs, and every scenario of `bench failure` can use it. |

The price is a second implementation of the client's wire behavior, in `TabClient`, `TabPresence`, `PingMonitor` and `TabConnector`, which must follow the client. To make drift visible, the generator prints its schedule, and the real providers replay exactly that. On `4cc2db7` at 1,500 tabs, in one run each:

| Tabs | Servers, cores | Save p50; p99, ms | Delivery p50; p99, ms | Lateness of actions, p50; p99, ms |
|---|--:|---|---|---|
| Generator | 2.27 | 1.9; 10.1 | 2.3; 10.9 | 0.1; 1.3 |
| Real providers | 2.13 | 3.1; 16.9 | 4.8; 19.7 | 0.7; 6.6 |

Most of the difference in latency is Node's timers and collector. The generator omits the provider's compaction, the send window of large uploads, and the return to the first server. It stores an entry per edit where the provider joins a batch, it times the delivery to an edit's own author too, and all of its tokens have one subject.

## The shape of the load

- **Room sizes are quantiles of the power law, not samples.** The few largest rooms make most deliveries, so samples would make the load depend on the seed. The largest room still grows with the tab count, so the load is somewhat superlinear: from 1,000 to 6,000 tabs, awareness deliveries grow tenfold.
- **Yjs is never idle.** Every tab repeats its awareness state each 15 s, to its whole room. In a room of 1,000 that is 66,000 deliveries a second. `idle-tabs` therefore runs without Yjs.
- **Bursts are Poisson processes that may overlap.** Alternating bursts and pauses could not have reached a given `--rate`.
- **A room's real tabs are spread over all threads.** Hocuspocus's provider lists all awareness states on every update, so one thread would have been the limit for a large room. Client ids and clocks follow from the schedule, which tells every thread when each edit was due.
- **A repeated append is acknowledged without its number.** The checker then requires it exactly once in the read-back.

## Limits met

A process had at most 20,000 file descriptors. `idle-tabs` with 6,000 tabs on one server had 6 of them refused with 503, so the target of 50,000 on a server could not be tried.

The first run with 100,000 tabs connected only 40,000, with actions 150 s late. The busy machine got the blame, wrongly: 92% of the generator's CPU was in `bind`, which searches for a port that is free towards every destination. With `IP_BIND_ADDRESS_NO_PORT`, one generator opened 16,700 tabs in 20 s.

Six generators with three URLs each then held 99,393 of 100,000 mostly idle tabs on average, on 18 servers, without an error. They used 1.4 cores together, and 900 MB of heap each. That machine was too busy for latencies.

## Not measured

Hocuspocus beyond 6,000 tabs, where it used half of its four cores; generators on several machines; a run behind nginx; and the comparison with the real providers after the client's pings changed.
