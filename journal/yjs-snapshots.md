# Opening a Yjs document from a snapshot

## Problem

The provider compacted a log by appending the document's state as an entry, and trimming. An independent tester (a model) showed three failures: editors without `manage` never compacted, nor did editors who left before their own entry crossed the threshold, and a compaction trimmed what an indexer had not read. With the history kept, the `automerge-paper` trace, 259,778 entries, took 6.4 to 6.7 s to open in Chromium. The target is 200 ms.

## Who stores a snapshot

| Option | Verdict |
|---|---|
| The server | It would need Yjs. |
| The author of the entry that crosses the threshold | Kept, but it misses brief editors. A snapshot is no entry, so the others do not see it, and each would repeat it. They list the snapshots first. |
| Whoever has just loaded a long tail | Added. The upload precedes the first edit on the socket, so it has arrived when `flush()` resolves. |

The first format was always gzipped. `CompressionStream` is asynchronous, so an editor that saves once and closes its client could have overtaken it every time. Yjs's second encoding is synchronous and has 160 kB for the trace, so only a state above 1 MiB is gzipped.

## The threshold

The old one counted bytes: the larger of 128 KiB and the snapshot, or about 15,000 keystrokes here. Opening costs per update, and most before the code is compiled: a profile gave 87 ms for the snapshot, and 74 ms for 1,400 updates. So each update counts some bytes more. The upload waits for a pause of a second, because it delays the edits behind it, up to a multiple of the threshold.

| Version | No tail, ms | A short tail | Longest tail | Machine |
|---|---|---|---|---|
| 200 bytes more, up to twice the threshold | 139 to 218 | 400 entries: 166 to 270 | 1,400: 196 to 257 | Shared cores |
| Up to 1.5 times; no diff of an update that only deletes (12 ms in the profile) | 131 to 239 | 400: 184 to 264 | 1,100: 256 to 290 | A whole build on the same cores |
| 400 bytes more; no listener makes Yjs encode the loaded snapshot again (18 ms in the profile) | 105 to 202 | 300: 176 to 200 | 580: 171 to 195 | Own cores, the others saturated |

The machines differ by more than the changes do, so only the profile says what each gains. The last version is kept. Its price is an upload of 160 kB per 350 keystrokes in this document.

The provider applies everything twice: to its copy of the log's content, and to the user's document. Building the copy later would save about 90 of the profile's 161 ms. But the copy is also the test that a snapshot applies, and Yjs cannot undo half an update. That was not built.

## Wrong snapshots

Anyone with `append` can store any bytes. A foreign format or an exception makes the provider read the log. A valid but incomplete state shows when a later entry lacks its predecessor. One that is only wrong at the very end of a log does not show, and `manage` discards it.

## Wrong guesses

- A trim was taken for a gap whenever it passed the entry from which an editor had loaded. The old snapshot entry told every editor that the trim was harmless, and nothing does now. Editors reloaded after each trim, and one with 12 MB to send never finished, because the emptied log looked deleted before each append. An editor now asks for the snapshots before it reloads.
- A snapshot from an editor with `gc: true` lacks deleted content, which a version viewer with `gc: false` would have got from the log. A flag in the snapshot sends that viewer to the log.

## Against the log alone

Chromium opens the `automerge-paper` [trace](https://github.com/josephg/editing-traces), with one entry for each of its 259,778 edits, in these times. Each run is a new tab, from the client's creation to the text. Three servers and the browser had 12 of a VM's 32 vCPUs, whose others were saturated. The command is `npm run bench:open -- TRACE.json.gz`.

| Opens from | Median of 5, ms | Range |
|---|--:|--:|
| The log alone | 5,259 | 4,567 to 5,678 |
| A snapshot of 160 kB | 121 | 105 to 202 |
| That and 300 entries | 183 | 176 to 200 |
| That and 580 entries, the most that a typing editor leaves | 173 | 171 to 195 |
