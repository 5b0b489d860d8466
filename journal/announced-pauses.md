# Announced pauses

**Problem.** One threshold of silence had to exceed the collector's pauses, and yet be short. [Learning it](suspension-on-silence.md) failed both ways: the first long pause suspended a healthy server, and for a minute afterwards a real fault waited 80 to 200 ms.

| Option | Verdict |
|---|---|
| [A concurrent collector](concurrent-collector.md) | Costs capacity that the peak lacks |
| Shorter young pauses | A collection copies about 12 MB in steady state, and a burst of subscriptions or a backlog several times that. No setting bounds it. |
| A responder outside the JVM's safepoints | Needs native code |
| **The server predicts its collection, and tells its peers** | Chosen. The eden space has a known size, and fills at a steady rate. |

A server sends a notice at each tick while its eden space will be full within 120 ms. A wait that starts within 60 ms of a notice has a threshold of half the failure timeout, and is not learned as noise. The learned thresholds no longer need to remember a collection, so they now halve in 10 s instead of 20 and 60.

**Result.** Under `gemline` at 30,000 appends/s on four servers of a busy machine, in one run, 33 of the 36 pauses above 12 ms had been announced, and notices covered 1.4% of the time. That run had three needless suspensions, two of them at an unannounced pause. One of those was a marking that a large allocation had started. The share of time grows with the allocation rate. Its gain in latency is not measured by itself.

**The price.** A server that fails within such a window is suspended after 200 ms. A collection still delays saves by its own length.

## With short collections

[Shorter pauses](collection-pauses.md) came three times as often, so notices covered a fifth of the time. One pause at the peak fell into such a window, and cost a save 477 ms where others cost 98 to 168.

| Option | Verdict |
|---|---|
| No notices | Each server still has about one pause of 15 to 30 ms as a load begins, and a saturated one has them in series |
| **Notices only before a collection that may be long** | Chosen: after a start, after a pause above 10 ms, and after 5,000 new subscriptions. On an idle machine, none of 562 collections under steady load exceeded 10 ms. |
| **A notice carries the expected length** | Chosen too. It is twice the last pause and at least 25 ms, plus 0.5 µs for each new subscription. Only that is added to the threshold. |

In the simulator, a server that fails after a notice of 25 ms is replaced within 75 ms.
