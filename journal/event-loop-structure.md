# The structure of a busy event loop

**Problem.** Under `gemline` an iteration reads and flushes 64 client sockets, and a save waits for about four iterations on its primary and backups. A server also cannot use more than about two cores. Two designs were built, and **neither was kept**. [The tail](tail-latency.md) describes the method, and the change that was.

## A model

An iteration takes `F / (1 - u)`. `F` is the fixed cost of its sockets, about 0.9 ms, and `u` is the share of the core that the requests themselves need. At 75,000 appends/s on three servers, a profile gave: sends 21%, receives 7%, reads 20%, deliveries 10%, the primary 13%, backups 11% and codecs 9%. So `u` is 0.7 to 0.77, and an iteration 3 to 4 ms.

Scheduling can lower the number of such periods that a save waits for, from 3.5 to about 1.5. Only a lower `u` gives capacity, and removing all socket work from the loop gains at most 1.4 times.

## Turns of client sockets

Commit 60a529f7, removed by 6d718cab. A busy loop flushes clients round robin for 60 or 120 µs per iteration, and reads each socket once per round. Peers are served in every iteration.

At 62,000 appends/s, alternating within each of two runs. The stages are the median times since the save was due, in milliseconds.

| | Sent | At the primary | At a backup | Committed | p50 | p90 | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| All sockets in each iteration | 0.4, 0.4 | 1.1, 1.2 | 1.8, 1.9 | 3.8, 4.1 | 5.1, 5.4 | 7.4, 8.4 | 27, 19 |
| Turns of 120 µs | 0.3 | 1.2 | 1.5 | 2.8 | 4.2 | 9.0 | 66 |
| Turns of 60 µs | 0.3, 0.3 | 1.3, 1.3 | 1.5, 1.5 | 2.4, 2.6 | 4.0, 4.3 | 6.6, 7.8 | 17, 16 |

The median falls by a fifth, as [once estimated](hot-path.md#tried-and-dropped). The p99 belongs to collections and, in the first run, to a stall of the shared disk. At 75,000/s on a busy machine, turns gained nothing once the loop had its own core.

They were removed for a risk that was not measured. Beside a large fan-out, iterations are long whatever the sockets do, and a response would wait several of them for its turn. A further attempt should also run every turn that has waited about 4 ms, and then measure `large-room`, `editing-sessions` and an overload from 1,000 clients.

## A socket thread

Commit 1b7bb233, removed by 305034f0. Once client flushes take 12% of the loop, the channels move to a thread that exchanges one batch with it per iteration. That thread works at most 40% of the time, since [an unpaced one](hot-path.md#tried-and-dropped) fills its core with small packets.

On two cores at 75,000/s, the loop fell from 97% to 76% busy and the thread took 36%. The p50 of 10 ms and the p99 of 25 ms did not change. At 92,000/s it gained nothing, because the compiler (15% to 19%), the read workers (16%) and the merges then lacked the second core. It may pay with three cores or with TLS; neither was run.

## What this says about shard loops

Three times the rate on eight cores is beyond any design with one loop for the requests: it needs `u` divided among threads. Loops that share nothing would do that, but each that has its own client connections pays all of `F` again. They need shared socket threads, as above, and one log writer. That conclusion was wrong where each loop has a core of its own: [partitions](partitions.md) scale without either.

## The Java client

Its loops took about 49 µs per append of `gemline`: 24% in sends, 42% in dispatching results, of which the benchmark's checks are a third, and 12% in starting requests. Four loops for half of the load were 98% busy. Eight for the full load are therefore no reserve, although a fifth loop changed neither the median nor the total CPU time.

The variants ran side by side on shared cores. The figures are CPU samples in dispatching and checks, of about 4,000 in all.

| Change | Samples | Outcome |
|---|---|---|
| Fewer objects per delivery, and a table of their own for subscriptions (8987f1a2), with the next row | 1,828 to 1,377 | Kept: about a tenth of the client's CPU |
| Dispatching deliveries in batches, with prefetching (95492a43, removed by c6dcda1b) | 1,444 to 1,406; 1,380 to 1,319 | 1% of the client's CPU. The remaining misses seem to be in the subscriber's own objects. |
| Generational Shenandoah with huge pages for the generator | 0.87 against 0.92 cores | Not adopted: it had a pause of 4 ms. |
| `Coalescer` off, or at 1.5 ms | Save p50 11.2 ms for both, against 14.2 and 11.1 | No result on a busy machine |
