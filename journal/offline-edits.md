# Edits that survive a reload

## Problem

Unsaved edits were only in the `Y.Doc`, so a reload during an outage discarded them. With only the log's servers down, the page said "saving" for ever.

## What to store

| Option | Result |
|---|---|
| `y-indexeddb` | Not used. It keeps every opened document for good, and knows no user, cluster or deletion, so it would send one user's edits as another's, and bring deleted documents back. |
| The client's queue of appends | Not built: the page could not show the edits, and the provider sends one batch at a time, so most are not in that queue |
| Only the unsaved updates | Safe, but invisible until the log has loaded, because they depend on its content |
| Those, and the whole document while a save is stalled | Chosen. A browser that is online retains nothing. |

The database needs one read and one write, so it uses IndexedDB directly. `openDB` of `lib0` reloads the page when it is blocked.

Each edit is written at once and committed explicitly, since a delay is a window of loss. In Chromium, 500 edits cost the main thread 2.03, 1.97 and 2.30 ms each, against 1.54, 1.49 and 1.45 ms without the store, on a busy machine.

## Several tabs

No lock and no leader. Each provider writes under its own id, and applies everybody's records. It removes a record only when that is in the log, or atomically with a checkpoint that contains it. A restored update can be waiting for content that the document lacks, and then looks saved, so removal also tests that it is integrated. At worst, two tabs send the same update.

## Whose edits, and for which log

The key has the token's subject. A page without a token stores and restores nothing. Assuming the last known subject would serve a page that loads without its backend, but could attribute one user's edits to another.

A record has the cluster's id and the log's `createdAfter`. Restoring at once would show a deleted document, and end the provider, whenever its name has been reused. So the provider waits for the log's first page, and discards what is older. Only offline, or after 2 s, does it adopt the record's identity, which the server then tests like any other.

## A stalled save

The client repeats requests for ever, and each new socket looked like a recovery. The provider now reports 5 s without progress, with the client's last failure. A large transfer in progress does not count.

## A wrong test

The test of two users brought the proxy back while the first user's page was still open. That page then saved its own edit, which looked like a leak to the second user.
