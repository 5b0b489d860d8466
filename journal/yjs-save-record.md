# One record of what is saved

## Problem

Three accounts said what the log had: the progress's version, the store's list of updates, and its list of restored states with a test of their own. An update that waits for its predecessor raises no Yjs event, so it was in the third and not in the first. [`flush()` resolved early](yjs-flush-of-stored-changes.md), and [edits vanished with `saved`](yjs-cleared-storage.md).

## Options

| Option | Verdict |
|---|---|
| Test each change against the copy of the log's content | Not built. That copy advances with the echo of an append, which may come later than the acknowledgment, so each save would wait for a delivery. |
| One list of unsaved updates for the provider, the sender and the store | Not built. A disconnected provider would keep every transaction in memory, and the sender's parts are not the store's records. |
| One version, which every record and queued update refers to | Chosen |

`SaveProgress` has the saved version, and only the sender advances it: by an acknowledgment, or because the log's content includes the document. That comparison now covers waiting insertions and deletions on both sides. The save state, `flush()` and the removal of a record read that version, and nothing else. Only a checkpoint stays longer, while anything that may depend on it is unsaved.

## A change whose predecessor is lost

Release 0.3.0 has left such records. Keeping them unsaved would block `saved` and `flush()` for good, with no remedy but to discard them. They are appended instead, where the predecessor may still arrive from an open tab, and the provider emits `incomplete`.

## Cost

A saved keystroke in a document of 260,000 edits took Chromium's main thread 2.10 and 2.04 ms before, and 2.48 and 2.07 ms after. Those are medians of five times 1,000, in alternating runs on a machine with a load average of 60 on 32 cores.

A cluster and a browser profile of 0.3.0, with a small and a 12 MB offline edit, were upgraded together. Both were saved.
