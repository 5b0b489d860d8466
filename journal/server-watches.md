# Telling a viewer that its server has failed

## Problem

[Hedged writes](hedged-writes.md) move a tab that saves. A tab that only receives pinged after 750 ms of silence, so a pause of its server delayed deliveries by 0.9 to 1.8 s. After a crash or a stop it reconnected within a random 300 ms.

## Options

| Option | Verdict |
|---|---|
| Heartbeats or pings every 50 ms | Not built: 20 writes a second for each active tab, where its deliveries and presence need about 9 |
| A second subscription on another server | Not built: it doubles the writes to tabs, which are a quarter of a loaded server's time |
| Another server reports the cluster's verdict, and the tab moves at once | Not built. A rising load suspends healthy servers, and each such mistake would move thousands of tabs. |
| The same, and the tab first pings its own server | Chosen. A wrong verdict costs a ping and a read for each tab. |

The price is a second socket, at first for each tab whose log had changed within 5 minutes. The gateway learns the verdict from its client's view, so it needs no detector of its own.

## Measurements

`bench failure SCENARIO tabs`: 1,000 tabs on four servers of one core, one figure per run, in ms. The first two rows are from a shared machine without `cluster train`, and the others from an otherwise idle VM with it. ‡ marks a host that delayed the VM by 7% of its CPU time. No run lost or doubled an edit.

| Build | Pause: longest save | Longest delivery | Crash: save | Delivery | Stop: save | Delivery |
|---|---|---|---|---|---|---|
| Watches, from a tab's first live entry | 179 | 987 | | | | |
| Also from a recent entry in its first page | 134 | 172 | 169 | 172 | | |
| Before watches | 99 | 1,180 | 108 | 317 | 38 | 297 |
| Watches, and presence and idle tabs wait 150 ms | 99, 106, 125‡ | 124, 134, 897‡ | 98, 102, 81‡ | 98, 117, 109‡ | 18‡ | 41‡ |

Behind nginx, on the shared machine, one pause gave a longest save of 140 ms and a longest delivery of 162. The median second's delivery p99 was 9 ms.

The timeline of the second row's pause:

| Time, ms | Step |
|--:|---|
| 58 | The leader suspends the server |
| 80 to 110 | The other gateways have the view, and notify 123 tabs |
| 95 to 130 | Those tabs move |
| 110 to 170 | The waiting saves are acknowledged |
| 110 to 190 | Their entries are delivered |

The tabs thus move before the shards serve again, and what remains is the servers' own failover. In the crash, 250 tabs reconnected, read and rejoined presence on the same three cores as that failover. Presence and the tabs without a second socket therefore wait 150 ms. That change was not measured alone.

## What failed

- **A second socket after the first live entry** left the maximum unchanged. A few tabs have always just opened, and the first edit that they should get falls into the pause.
- **A ping does not find a server that is cut off from its peers.** Its viewers waited 4.3 to 8.6 s, as an independent tester (a model) found. A read now follows the pong, and the timeout of that request moves the tab. Only a test with simulated servers covers this.

## The deliveries of a second

A third or more of the pauses still had a delivery of 770 to 970 ms. The guesses were a missing second socket, and a server that had already been suspended by mistake, which causes no further notice. A trace with 1,000 real providers printed the sockets of every tab whose delivery took over 400 ms, through four pauses. Five of the six had left their server after a ping's timeout, and **none of those had an open second socket**:

- The tab's room had had no entry yet, or its first within the last 2 s. The second socket followed an entry, so the edit that ended a quiet period was never covered. After 30 s without an entry, that tab would have needed 30 s.
- One had lost its second socket in an earlier pause, and only the next entry would have replaced it.

| Option | Verdict |
|---|---|
| No random delay after the first entry | Not built: it leaves the quiet rooms, which were most of the cases |
| A ping each 50 ms without a second socket | Not built: 20 wake-ups a second for each idle tab |
| A second socket for every visible page that follows a log, replaced when it is lost | Chosen. A hidden page keeps the old rule. |

No later pause had a delivery above 330 ms, but the median run [became slower](single-core-servers.md#final-figures). The price is a second descriptor and a ping each 28.5 s for an idle tab, and about 250 tabs that move in a failover, where 123 did. A server with over 7/8 of its connections in use closes a socket that only watches, and the client backs off, so second sockets do not displace first ones. `client-hedging.test.ts` and `socket.test.ts` have the tests.

Two ways to shorten the move were rejected:

- **The first 100 notices at once.** The paced notices took 75 ms on the saturated cores, and the last tab had its first page 125 ms after the first notice. Without the pace that took 157 ms, and the saves 13 ms longer, in one run each. The cores are the limit, [and the compilers took half of them](single-core-servers.md#a-failover).
- **Idle tabs move later.** Not built: an edit in one of their rooms within 250 ms of the pause would be the longest delivery of about every fourth run, by estimate.

A server that pauses while it is already suspended caused no notice, and a hidden page had no second socket. [Both were fixed later](watches-without-a-verdict.md).

## A paused zone

With a third of 72 servers paused for 8 s, a tab's longest save was 6.5 s in three runs, and a Java client's 0.57 s. Each late handshake quadrupled the delay of the next, so a tab that drew four paused servers in a row waited for a handshake's timeout. The delay now stays at 100 ms for one more attempt with each doubling of the URLs, up to five. With up to 7 URLs, or after repeated losses, which suggest an overload, nothing changes. A slow cluster of 64 servers gets up to eight handshakes from a tab where it got four. Only a test with simulated servers has measured this.
