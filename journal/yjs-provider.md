# A Yjs provider of our own

## Problem

The canvas on the stock provider showed "connected" while it stored 0 of 32 segments drawn during the connection, and 20 of 60 after one failed request. That provider sends each update once, and a Yjs update is invisible without its predecessors, so no change to the server could help.

## Finding what the log lacks

y-websocket asks its server for a state vector. A log has none, so the provider must derive it.

| Option | Result |
|---|---|
| Send the whole document after each gap | Not built: every opening would enlarge the log, and a viewer could never show `saved` |
| Track a state vector of the entries | Not built: a deletion changes no clock, and after a trim the entries before the snapshot have gaps |
| A second `Y.Doc` with only the log's entries | Chosen. It costs a second copy and a second application of each update, and gives an exact difference and a snapshot without unsaved edits |

A difference takes time in proportion to the document and repeats all deletions, so it is computed only after loading. Later updates are queued as they are.

## Compaction

| Option | Result |
|---|---|
| Append the snapshot on the condition that the log has not grown, and trim up to it | Not built: a busy document would never pass the condition |
| Append it without a condition, and trim up to it | Loses the edits between the last entry read and the snapshot |
| Append it without a condition, and trim only the entries read | Chosen. Every trimmed entry is in a later one, in any order of concurrent compactions |

All editors count the same bytes, so all would compact at once. The author of the entry that reaches the threshold does it, which needs no coordination. An editor without `manage` would append snapshots that it cannot follow with a trim, so a trim that removes nothing comes first.

## Wrong guesses

- A deleted log was expected to end its subscriptions as trimmed. A subscriber at the end lacks no entry, so it continues, and its next edit was `saved` in a log that opened empty. The sender now reads the first retained entry number beside each append; see [browser-check.md](browser-check.md).
- A browser test took 30 s, which looked like a slow reconnection. Chromium delivered one pointer event a second to the tab that was not in front.

## Failover under load

The first measurement of a fault of the editor's own server used three idle servers, on a machine that other work kept at a load average of 28 to 96. The medians of ten runs were 39 ms for SIGTERM (27 to 92), 87 ms for SIGKILL (50 to 126) and 418 ms for SIGSTOP (393 to 460). The longest wait before a fault was 5 to 77 ms, and a new provider loaded a trace in at most 1.9 s. The target applies to six servers of two cores at the full `gemline` rate, so the benchmark was [repeated there](earlier-figures.md#a-yjs-editors-own-server). Each cell lists the runs in order, in ms.

| Signal | Tab, in the 1.5 s before | Tab, during the fault | Java clients' longest save | Tab, without load |
|---|---|---|---|---|
| SIGTERM | 79, 141, 61, 79, 89, 90 | 236, 369, 116, 144, 171, 139 | 167, 136, 7274, 2310, 99, 74 | 32, 30 |
| SIGKILL | 262, 256, 173, 124, 270 | 379, 524, 262, 215, 289 | 13697, 10027, 15204, 18350, 20185 | 49, 44, 69, 51 |
| SIGSTOP | 142, 77, 94, 132, 65, 228, 102, 53, 86 | 884, 791, 1090, 798, 544, 427, 620, 584, 732 | 1171, 1073, 942, 729, 954, 999, 840, 713, 1303 | 369, 396, 360, 429 |

The Java figure covers the saves to all logs that completed in the two or three whole seconds around the fault. The following compares medians; no request was traced.

- **SIGTERM and SIGKILL.** The load alone causes a wait of 84 and 256 ms, and the fault adds 74 and 33 ms. In the four SIGTERM runs without a backlog, the tab waited 65 to 233 ms longer than any Java client.
- **SIGSTOP.** Without load, the wait is 383 ms, of which 300 ms are the client's ping delay and timeout. Under load it is 732 ms, while the Java clients, which need no HTTP server, wait 954 ms. The cluster's own recovery is therefore the likely remainder.

Ten faults were expected to fit in 200 s. Under load, one took 15 to 67 s with the server's return and the rest of the trace. No series ran without faults, so it is unknown how many of the load's errors the faults caused, and how many the shared disk or the generator.
