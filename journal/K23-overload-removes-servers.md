# K23: lasting overload with little CPU removes healthy servers

**Open.** Found by the project's benchmarks.

`gemlog bench failure overload`, with 12 clients at twice the peak, on four cores of a busy machine, one run each:

| Cluster | Removed memberships | Longest pause of a loop | Unknown outcomes | Largest server |
|---|---|---|---|---|
| `append-only`, 3 servers of 1 GiB heap on one core, 60 s | 0 | 385 ms | 224,142 | 722 MiB |
| `mass-creation`, 10 servers of 512 MiB heap sharing the cores with the generator, 45 s | 61 | 2,216 ms | 106,720 | 1,264 MiB |
| The same with the attempt below | 73 | 906 ms | 34,455 | 1,204 MiB |

No run had a wrong answer, or an append on fewer than three copies.

**Cause.** Starved event loops really are silent for longer than `failure-timeout`. That timeout grows for a peer that was late, but a server subtracts its own pauses from each peer's delay. When all pause together, it does not grow.

**Failed attempt.** A server's own pause counted as a delay of every peer. The removals then came in two bursts, but were no fewer: one server fell silent for 470 to 720 ms while others still had the short timeout. The change slows failover and showed no gain, so it was dropped. For its first 400 ms, such a pause cannot be told from a dead machine.

**Not examined.** Why so many outcomes are unknown, why a server exceeded twice its heap, and 1,000 servers.

**Test.** `PeerHealthTest.pauseThatBothServersShareExtendsTheTimeout` is marked as expected to fail. It shows only the shared pauses.
