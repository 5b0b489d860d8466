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

The price is a second socket for each tab whose log has changed within 5 minutes. The gateway learns the verdict from its client's view, so it needs no detector of its own.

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
- **The 897 ms are unexplained.** That is the delay of a tab that gets no notice. It may have had no second socket yet, or its server may already have been suspended by mistake, as happened twice in that run.

A tab whose log has not changed for 5 minutes still takes up to 30 s to notice a pause.
