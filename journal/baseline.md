# Baseline

Later versions are measured against commit `775c01aaa75f794e84728f97328e7bce3fcad228`. It is the first that runs the whole main job, before any tuning.

One 20 s run each, on a 32-vCPU machine that was also running builds:

| Workload | Offered | Achieved | Save p50 | Save p99 | Server CPU |
|---|---|---|---|---|---|
| `append-only`, 3 servers of 2 cores | 100,000/s | 100,272/s | 7.8 ms | 157 ms | 4.5 cores |
| `gemline`, 6 servers of 2 cores | 50,000/s | 24,438/s | 610 ms | 10.2 s | 5.2 cores |

In the second, the load generator's own lag was 10.0 s at p99.
