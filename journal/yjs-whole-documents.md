# Knowing that a Yjs document is whole

## Problem

A Yjs document does not show that content is missing, unless a later update happens to depend on it. The reader guessed from entry numbers, and so [opened a trimmed log](yjs-trimmed-document-opens-empty.md), [compacted forks wrongly](yjs-compaction-of-a-fork.md) and [believed any snapshot](yjs-wrong-snapshot.md).

## Design

Each read carries the reason why its start should be whole.

| Trust | Start | With an update that lacks its predecessor | `compact()` |
|---|---|---|---|
| `proved` | The log's beginning, or a confirmed snapshot | Emits `error` | Confirms |
| `base` | The lowest snapshot of a trimmed log or fork, or a confirmed one from 0.3.0, with all retained entries | `offline` | Confirms, unless there is such an update, or the latest snapshot has more |
| `unknown` | Anything else in a log whose start is unknown | `offline` | Fails, unless the entries [depend on its snapshot](yjs-compaction-of-an-old-fork.md) |
| `unchecked` | An editor's snapshot | Starts again from a trusted start | Never starts there |

## Checking an editor's snapshot

| Option | Verdict |
|---|---|
| Open only from confirmed snapshots | Not built. A document without a backend would take [5 s](yjs-snapshots.md) again. |
| Stamp the snapshot with a hash of its log and position | Not built. It is free for readers and finds misplaced bytes, but not an editor whose state is wrong, or who computes the stamp. |
| Test only that the snapshot has the ids of each entry | Not built. It misses a deletion that no entry has. The entries' own delete sets do not list what Yjs deletes in a conflict, so that needs the document. |
| Rebuild the document in the background, and compare the ranges of insertions and deletions | Chosen. It shares its reader with `compact()`, and reads 1,000 entries at a time, so that input is handled between them. |

Yjs cannot remove a change from a document. Loading again after a snapshot with a surplus would append that surplus, and make a faulty editor's deletion permanent. So the provider replaces the snapshot, and [stays `offline`](yjs-save-before-the-snapshot-check.md). If later entries depend on the surplus, it is appended after all.

The check compared values under equal ids [only later](yjs-snapshot-with-other-values.md). `compact()` never uses that snapshot, so the entries decide in the end.

## Cost

Chromium opens a generated document of 260,000 edits in these times. Each cell has the medians of two runs of five, alternating with 0.3.0, on a machine with a load average of 60 on 32 cores. The runs differ by more than the versions.

| Opens from | 0.3.0, ms | Now, ms | Main thread afterwards, ms |
|---|--:|--:|--:|
| A confirmed snapshot | 392, 353 | 284, 279 | 1, 0 |
| An editor's snapshot, with no confirmed one | 240, 149 | 350, 237 | 4,961, 4,074 |

Each open also downloads the entries since the confirmed snapshot, and holds a third copy of the document meanwhile. Regular compaction bounds that.

## Wrong guesses

- A confirmed snapshot was first trusted in every log. A real directory of 0.3.0 with a document that its `compact()` had destroyed then opened empty and `saved`. Now a gap in a log of unknown start makes it `offline`. The price is that a document which a stock provider has left a gap in is `offline` too, once it is trimmed and either forked or from 0.3.0.
- A gap in a `proved` document was first reported at the load. A tester's fuzzer, whose writer loses and reorders updates, then got that `error` in most rounds, for gaps that were filled moments later. It is now reported if it lasts 5 s. That fuzzer counts every `error` event as a failure, so it must ignore this one, and the one for a document without gc.
