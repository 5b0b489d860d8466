# Admission under overload

This continues [overload.md](overload.md). It covers three symptoms: saves that failed in a failover, small saves that failed beside an import, and unknown outcomes under a thousand clients.

## Saves that failed in a failover

A pause at the peak of `gemline` failed thousands of saves as "the shard is overloaded", although none had waited for more than 2.2 s of its 10 s. Unit tests reproduced four causes. Their shares of the real failures were not measured.

| Cause | Fix | Test |
|---|---|---|
| One `LoadShedder` counted the reads and the writes of a server | One for each | `WriteTest.overloadOfReadsRejectsNoWrite` |
| They shared `maxPendingRequests` | It applies to each | `fullBufferOfReadsRejectsNoWrite` |
| The wait was predicted from the rate of the worst second. A slowdown of 2 s rejected 11,004 of 160,000 requests. | Results must really have taken half of the timeout | `LoadShedderTest.briefCollapseOfTheRateIsNotOverload` |
| A backlog that grew for 7.5 s was an overload, and a pause with its return lasts longer | A change of any primary restarts that time | `backlogThatGrowsThroughAFailoverAndAReturnIsNotRejected` |

**The first seconds of an overload cannot be told from a noisy moment.** The earlier `ManyClientsScenarioTest` needed a decision within about 3.5 s, and so contradicted the rule that such a moment fails no save. It remains with its original bounds, and is expected to fail. A second test allows the onset 18 s, and requires over 3,200 appends/s and 90% of the measured peak. The class adds a tenfold overload, removals, the latency after the overload, and two disturbances that must fail nothing. All its tests run with bounded client input.

## Small saves beside an import

A connection with over 4 KiB unacknowledged was treated as an importer. It waited for the window and for flushes, its credit was the window divided by about a thousand queues, and its turn was one write of any size.

Writes of up to 4 KiB now have a window of their own. A connection's share is that window divided by the connections that have small writes pending, between 4 and 256 KiB. Within it, a write waits for neither the other window nor a flush, and its result grants at least that share as credit. Turns of waiting writes have 64 KiB.

| Option, by reasoning | Why not |
|---|---|
| A fixed floor for each client | No bound with many clients |
| Judge a connection by all its bytes | An edit would inherit the import of its own client, such as a gateway |
| Bound only the pending bytes | A flood that commits quickly stays below any share, and would ignore late flushes. So while flushes are behind, a connection passes at most 1 MiB/s, and all about one window a second. |

Thirty importers of 16 KiB entries and six editors at 800 appends/s each, on three servers and 12 cores, one run each. The second build also had the new loop, and an early `InputWindow`.

| | Editors' p50; p99; longest, ms | Failed, of 115,200 | Import, MiB/s |
|---|---|--:|--:|
| The shedder above alone | 1,126; 5,254; 5,902 | 1,114 | 173 |
| With the window | 24; 101; 277 | 0 | 233 |

An edit still waits behind the earlier writes of its own client to its shard, since those are ordered.

## A thousand clients

An outcome is unknown if a write times out after it was sent, so the excess must wait in the client. `InputWindow` limits what a server has yet to read to what it reads in 1.5 s. Any response or pong acknowledges everything before its request, so a stalled shard occupies nothing. The window rejects nothing itself, and needs no new message. While results are late, a waiting write is rejected once it has less than two or three times the recent latency left.

| Option, by reasoning | Why not |
|---|---|
| A credit from the server, [as before](overload.md#the-request-credit) | It needs a new message, and arrives only with a turn |
| Lower a shard's credit when its results are slow | A slow disk or a long link would throttle it to one write per round trip |

Real processes: 1,000 clients, 64-byte entries, three servers of one core. The rate steps from 40,000/s to 350,000/s or, in the last two rows, 400,000/s, for 22 or 24 s. One run each, with other work on the machine. Rows include the loop's changes of that time.

| Version | Unknown outcomes in the worst second | Connections given up |
|---|--:|--:|
| The window and the new shedder | 25,778 | Thousands |
| Held input gets as much time as direct input | 36,669 | 18,184 |
| Small input is held too | 35,825 | 15,250 |
| Instead: pongs for held input, 16 accepts per iteration, a margin of three delays | 8,342 | 14 |
| With the loop's own bounds on input | 10,246 | |
| The margin follows the slowest recent attempt | 120, and 304 in all | |

The last row completed 107,000 to 178,000 appends/s. In the second that began 1 s after the overload, the p99 was 224 ms and 1% were rejected. In the next, the p99 was 44 ms, as before the overload. That run preceded the last fix under "What failed".

In the simulator, with 150 clients, twice and ten times the capacity leave no outcome unknown, complete 103% of the peak, and have a longest save of 10 ms from a second later. Before the last two changes of the margin, four seeds passed. The simulated loop had to bound its client input for that, as the real one does.

### What failed

- **Reconnections, not queues, caused most unknown outcomes.** A turn among a thousand connections takes over a second, after which a client tried a relay. One accept per long iteration then completed no handshake in time, also after the load had ended.
- **The latency of the last write of a turn.** It is nearly zero, and opened the window wide. The sample now starts at the previous progress.
- **Any pong as the response to the latest ping.** With several in flight, an old one acknowledged all writes. They are now counted.
- **Counting intervals.** Results come in bursts that are seconds apart, so the decision took up to twice as long. Those bursts also looked like a long link, which kept the latency at 1 s instead of 0.3 s.
- **An empty queue always passes.** A light client has little else. It no longer passes while other short queues have had to wait.
- **A delay that decays slowly.** It postponed the pings after one stall, and so a failover: 717 ms where the test allows 700.
- **A margin from any recent attempt.** After a stall of 5 s it rejected saves that would have completed. It is now limited by how long results have been late.

### What is missed

- 304 of 9.5 million outcomes were unknown, all from the first 6 s. A write can wait behind a turn that is far longer than the previous ones.
- Rejections are immediate only from 4 to 8 s on, and the backlog of the onset takes about 15 s to end.
- In `LoadShedderTest.queueShrinksAfterItHasOvershot`, 5 s of eightfold overload let 26,000 accepted requests exceed their timeout of 10 s. The model queue had discarded them silently. It now counts them and asserts zero. That was [fixed later](sudden-overload.md).
- Under the limit, the servers completed about 125,000/s, against 155,000/s with the deep backlog, whose batches are larger.
- Ten times the peak was tested only in the simulator. Clients of earlier releases have no window. A server with TLS still accepts one connection per iteration.

**Cost.** One object for each attempt, and a ping whenever the window is full. After an idle period, a burst on a long link can need up to two more round trips. The window replaced no mechanism: `WriteCredit` still serves slow disks and short timeouts.
