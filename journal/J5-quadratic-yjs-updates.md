# J5: many small Yjs updates blocked the event loop

**Found by** an independent tester of the fixes (a model), as a lead: 160,000 to 250,000 queued updates hung or blocked for 70 s.

The provider gave Yjs four kinds of input for which it takes quadratic time.

| Cause | Fix |
|---|---|
| A compacted log begins with entries that depend on its later snapshot. Yjs encodes all waiting updates again for each further one. Every reader paid that, on every load. | The first pages are held until that snapshot arrives, and it is applied first. |
| One transaction applied a whole page. Yjs merges its adjacent array items from the right, and keeps every intermediate array. | A transaction has at most 1,000 updates. |
| For an update that the document already has, Yjs splits and copies the item that contains it. An author reads all of its updates back. | Only the deletions of such an update are applied. |
| The log lacks the predecessor of many updates, as after a delete. | Those of one transaction are merged in pairs, and applied once. |

One run each in Node.js against a real server, on a busy machine:

| Transactions | Before | After |
|---|---|---|
| 60,000 that push an element | Out of memory at 4 GiB | Saved in 0.8 s, loaded in 0.4 s |
| Those that set one of 100 keys | 60,000 loaded in 45 s | 200,000 loaded in 0.8 s |

**Rejected.** Merging all waiting updates would give Yjs one large transaction, the second cause.

**Cost.** Each update is parsed once more. Observers run once for each 1,000 updates of a page. A recreated log without a snapshot is held in memory until its end has arrived.

**Limits.** Yjs itself needs 13 s to make those 60,000 pushes. It still encodes the updates without a predecessor once for each 1,000 further ones.

**Tests.** `yjs-backlog.test.ts` has one for each cause.
