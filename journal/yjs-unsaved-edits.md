# Four ways in which the Yjs provider did not save or show an edit

Independent testers (models) found all four in plain use. Each test below failed before its change, against a server process.

## A backlog after an early edit

A title from before `connect()` and then 11 images of 1 MiB stayed `offline` with `too-large`. The queue began empty, so it could not complete the log, and the sender fell back to one append of the whole difference.

| Option | Result |
|---|---|
| Split any difference by clock ranges | Not built. Readers would see parts of transactions. |
| `connect()` queues the document's state | Not enough by itself: a stored document of 11 MiB would be sent again, and be refused. |
| The same, and the sender removes the stored insertions from a large queued update | Chosen. It costs one encoding of the document per `connect()`. |

## Format marks

After a remote transaction, Yjs deletes the marks that are redundant in that state. A viewer could not store that deletion, and text that arrived later between the marks lost its format. Two earlier repairs had limited the cleanup to the latest state, and recorded it as "no edit".

The cleanup is now off for every transaction of a document with a provider, and both repairs are deleted. Skipping it only for the log's updates was the first plan; a second provider, such as a local database, would then still turn a viewer `offline`. Redundant marks stay until their text is formatted or deleted.

## A listener's exception

Yjs never completes a transaction whose `update` listener throws, and emits nothing afterwards. Resetting its list of transactions would skip the bookkeeping of subdocuments. The provider now replaces the document's `emit`: every listener runs, and the first exception is thrown when the transactions have ended, so the caller still sees it. A document that was broken before its first provider, or by `gcFilter`, is still reported as `offline`.

## An edit directly before `destroy()`

The append was due in a microtask, which `destroy()` preceded.

| Option | Result |
|---|---|
| Append the queue without a sender | Not built. Before the load, the queue has the whole document, which each remount would store again. |
| Keep the connection running | Not built. It would go on changing the `Y.Doc`, and save edits from after `destroy()`. |
| Return a promise | Not built. Callers written for y-websocket ignore it, and an unhandled rejection ends Node.js. |
| Save a copy, as for a removed subdocument | Chosen. It reads the log once more, only if something is unsaved. A failure goes to the `error` listeners, or to the console. |

The tests are in `yjs-backlog.test.ts` and `yjs-derived-changes.test.ts`.
