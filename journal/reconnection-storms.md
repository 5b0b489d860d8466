# Overload that the tabs sustained

- **Found by:** A review of this journal (by a model): [nothing shed opens](browser-tabs.md), and the backlog grew to 24 s.
- **Symptom:** 5,000 tabs on four servers that share two cores. Only 2,918 were connected on average, and the median save took 3.6 s.

The plan was to refuse live reads and presence while the gateway lags. A log of each gateway's lag showed something else: **the servers could carry all 5,000, with writes of about 150 ms, once the tabs had connected.** What they could not carry was the tabs' reaction to any delay. These five loops fed it:

| Loop | Evidence | Fix |
|---|---|---|
| The listener's queue was full, so a handshake waited for about its timeout, and was answered just before or after its tab gave up | 4,097 waiting at each server, 64,000 overflows and 130,000 connections in a minute | The gateway accepts up to 256 in an iteration, starts the 32 newest, and closes those that their clients have closed (`AcceptQueue`). One that has waited for 10 s goes first. |
| A stall of all servers made each tab close both sockets | Three quarters of the sockets closed within seconds, and the recovery took 15 s | A tab leaves a silent server only once another has answered, or a round of attempts has failed. After a slow answer it waits as long again. A handshake of over a second delays the second socket by 15 to 30 s. |
| A stall of the disks made each writer move after 750 ms | In every run, about 50 s after the start | A gateway reports progress for up to 5 s while a request waits for the cluster and most watched servers answer its pings |
| Each waiting tab pinged ten times a second | By reading | Two pings a second after such a report |
| Deliveries got 3.8 ms of an iteration of 50 ms or more | A delivery task waited for 3 to 6 s, and a timer for 50 ms | They also get half of the time by which the rest exceeds 10 ms |

## Measurements

`bench tabs --set tabs.count=5000 --rate 1500 --warmup 30 --duration 30` on new servers. These runs were on a machine with a load average above 100, so only the counts are comparable. Each row adds to the one before. No run had an error or a wrong answer.

| Build | Connected tabs | Lost connections | TCP connections opened | Save p50; p99, s |
|---|--:|--:|--:|---|
| Before, three runs | 2,918, 3,133, 3,555 | 9,976, 8,359, 9,583 | 131,640 in the third | 3.6; 27, 2.4; 23, 2.5; 24 |
| Closed connections are discarded | 4,276 | 9,072 | 99,981 | 0.5; 11 |
| A tab waits for another server's answer | 4,756 | 3,494 | 60,100 | 0.5; 12 |
| Reports of progress, and the deliveries' share | 4,851, 4,997 | 2,958, 1,273 | 72,927, 50,288 | 1.2; 15, 0.4; 3.0 |

[On an idle machine](figures-of-0-4-builds.md#browser-tabs), with all changes and all four servers on one core, the 5,000 tabs connected and the median save took 0.4 s. With `92e86470`, 533 to 918 connected, and it took 33 to 43 s.

With 100 real clients, a pause of all four servers for 2 s caused 0 to 5 changes of server in four trials, against 200 in each of two before.

## What failed

- **A connection that survived a stall kept that pong as its round trip,** since steady deliveries leave no silence for another ping. In a later pause, 15 of those 100 clients stayed for 3 s. A pong that is much slower than the previous one now causes another ping.
- **Discarding closed connections in the kernel's order** did not suffice with all four servers on one core: the queue settled where most live connections were about to expire, and 1,435 tabs were connected. With the newest first, 2,202 were.
- **A shorter queue in the kernel** was rejected. Each overflow costs a second, also in a burst that a healthy server can take.
- **One handshake at a time after a failed round** was rejected. It would cut the attempts to a third, but one paused server would then cost 8 s after each outage.

## Costs

A tab that leaves after a ping's timeout needs one more round trip. If no server answers, it reports `offline` after about 10 s instead of 5, and `connecting` meanwhile. A request stays for up to 5 s at an overloaded server that another could have served. After a handshake of over a second, a tab lacks hedges and watches for 15 to 30 s, so a pause then costs it 0.3 to 1 s.

## What remains

Nothing refuses a tab for a lack of CPU time. On that one busy core, where a gateway got 6% of the time, it could not even accept and close the attempts, and the median save took 27 s. The cluster recovered when the load ended. Saves come first, so on the idle machine the slowest 1% of the deliveries still took over 10 s.

**Tests:** `AcceptQueueTest`, `FairSchedulerTest`, `client-hedging.test.ts`, `client-health.test.ts` and `client-standby.test.ts`.
