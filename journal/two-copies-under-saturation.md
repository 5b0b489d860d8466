# Two copies on four servers under saturation

- **Found by:** an independent tester of load (a model), who counted about 45,000 acknowledgments with two copies on four servers that were short of CPU, and did not trace them.
- **Trace:** The same harness ran with a log line for each decision on fewer than three copies, and counted retries apart. Controllers, servers and the load shared five cores.
- **Cause:** Two of the four servers were down. The harness went on to its next fault 3 s after it had started a killed server, which on those cores needed 10 to 12 s to register.

| Harness | Faults | Acknowledgments | With two copies |
|---|--:|--:|--:|
| As it was | 8 | 945,432 | 107,428, and 1,516 retries |
| Waits until each started server is ready, at twice the load | 6 | 1,508,002 | 0 |
| The same, with other faults | 9 | 538,111 | 0 |

The first run had three periods on two copies. In two, a server was stopped while another was still starting, and every shard had its third copy at most 0.6 s after that one was ready. In the third, a server was starting and the link between two others was cut, which is the [case below](#what-cannot-hold). The original runs kept no logs, so their cause is inferred.

**Wrong guess:** that a starved server is suspected after 400 ms and removed although it runs. No decision of the three runs shows that.

## The slow spare

The known issues also listed two copies while the only spare is judged slow. `WitnessSelector` already takes such a server as the last choice. `SlowSpareScenarioTest` is new, and passes without a change.

## What cannot hold

The promise was once "fewer than three only while there is no spare server". Each later qualification was examined again.

| Qualification | Result |
|---|---|
| "No server *that could continue the log* reaches two others" | Withdrawn. A witness that reaches two others [copies the shard](sole-member-beside-a-cut-link.md), and former members [recover it](unreached-witnesses.md). |
| "A lower bound after a retry" | [Taken back](copy-count-of-a-retry.md): each outcome stores its count. |
| A spare server must be *reachable* | Necessary: a primary cannot send a record to any other, and a server that is silent for the timeout cannot be told from a dead one. |
| The time in which that witness copies the shard | Necessary, unless appends wait |

For the last, let A be the only running server with the shard's data. It reaches only W, and W reaches B. The primary decides each write from the shard's state, so until W has copied that, it must be A. Its streams can then reach only W. An append in that time therefore has two copies, or waits for a copy whose length grows with the shard. The requirements choose to continue with the survivors. `min-replicas=3` chooses to wait, and [now ends that wait](join-before-the-first-commit.md). Relaying A's streams through W would escape the argument, but needs a second kind of link with its own failure detection, and was not built.
