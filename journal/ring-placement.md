# Placement on a ring

## Problem

Each peer costs a server heartbeats and a connection. With 123 replicas per server, random placement gives each of 400 servers well over a hundred peers.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Rendezvous hashing | Moves little, but does not bound peers. |
| Fixed groups of three | Two peers, but a dead server's whole load and repair fall on two others. |
| A greedy choice among all servers with a peer limit | The peer graph becomes random triangles, so a replacement is rarely a peer of both survivors. It also evaluates every server for every replica. |
| A ring in which zones alternate, with backups from the neighbors on each side | Chosen. Neighborhoods overlap, so repair finds servers that are peers already. |

The ring exists only for the first placement. Later moves rank candidates by failure domains, then by peers beyond 32, then by replica count. The peer limit is a preference, since a hard one could stop a large join from ever balancing.

## Numbers

With 7 neighbors on each side and 16,384 shards:

| Servers, zones | Replicas per server | Most peers |
|---|---|---|
| 400, 1 | 122 to 124 | 28 |
| 400, 3 | 121 to 125 | 19 |
| 1,000, 4 | 48 to 51 | 22 |

Adding 4 servers to 400 copied 464 replicas, 116 each. Evicting one then copied 121. No server had more than 32 peers afterwards. A planning round rebuilds its tables and takes 21 to 23 ms.

## From 7 neighbors to 4

Heartbeats were most of an idle server's CPU. With 4 neighbors, a server has 10 peers in three equal zones and 16 in one, and its idle cost fell from 3.3% of a core to 2.3%. The price is that a failed server's primaries move to 6 servers instead of 10, which raises their load by a sixth instead of a tenth.
