# Saves, reads and subscriptions directly after a failover

**Problem.** Under `gemline`, a failover was decided after 90 ms, and yet saves took 200 to 900 ms, and reads and deliveries 1 to 13 s. A temporary probe counted each loop's work every 25 ms. The 88,000 subscriptions of the failed server arrive within 250 ms, iterations grow from 1 to 10 ms, and the fair scheduler holds 400 to 700 tasks. Reading the code then gave three causes:

1. A connection's held input, and with it every write, waited for a whole round of those tasks.
2. The task that starts storage reads waited for such a round too, so the read workers were mostly idle.
3. A repeated subscription always queued for a storage read, even for one entry in memory. A busy log had new entries by the time that it was served, so it queued again.

| Change | Cause |
|---|---|
| Input, waiting writes and the start of storage reads have a slice of their own, ahead of the others | 1, 2 |
| A subscription closes a gap that is in memory at once, when it starts and after each page | 3 |

**Their gain by themselves is not measured.** The one comparison ran on a contended host, where both variants collapsed. With the third change, the probe counted no storage reads of subscriptions, against up to 30,000 a second without it. With both and the [drills](failover-drills.md), a pause at 100,000 appends/s on six servers cost a save 134 ms, a read 350 and a delivery 393, in one run.

**Wrong guesses.** That the load generator was the limit: with 14 loops, its busiest was at 60% outside the first 50 ms. That two partitions would use a two-core server better: they do not, since each pays for all client sockets again.

**What remains.** Failure work still grows with the subscriptions, and they cost the survivors about 250 ms of long iterations. The design that would end this is for a client to name its subscriptions of a shard in one message, and to repeat only those whose logs the new primary reports as changed. Perhaps an eighth change in the first 250 ms. [A later profile](moved-subscriptions.md) showed that this would save little. At 150,000 appends/s, five servers of two cores lack the capacity whatever the order.
