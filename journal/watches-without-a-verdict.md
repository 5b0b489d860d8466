# Viewers that no watch told of a pause

- **Found by:** A review of this journal, and the traces in [server watches](server-watches.md) (by models).
- **Symptom:** A viewer waited 1 s, or 30 s if its log was idle, when its server paused while it was already suspended. A hidden page waited 45 s after any pause. When a whole machine paused, some tabs' deliveries took [1.4 to 1.6 s](suspensions-on-noisy-machines.md).

| Cause | Fix |
|---|---|
| A notice followed only a change of the view. There is none for a server that is already suspended or has no shard, or while the controllers are down. | A gateway also pings the watched servers, five every 100 ms in turn, and reports one that is silent for 300 ms (`SilenceProbes`). |
| A hidden page closed its second socket 5 to 10 minutes after the last entry. | It keeps that socket, like a visible one. |
| The second socket could lead to the same machine or zone. This was not confirmed in a fleet. | The greeting has a `domainId`, and a round makes up to three attempts to reach another. |

- **Rejected:** A notice each second while the server stays suspended. Every one costs each tab two pings and a read, for all of a long repair. Pings only to suspended servers would miss the other two cases.
- **Cost:** An event loop with watches sends up to 50 pings a second. With 250 watched servers, each has its turn only every 5 s. A hidden tab takes two descriptors. Among three zones a second socket takes 1.5 handshakes on average, and three if all URLs are in one zone.
- **Tests:** `client-standby.test.ts`, `client-hedging.test.ts`, `SilenceProbesTest` and `FailureDomainsTest`
