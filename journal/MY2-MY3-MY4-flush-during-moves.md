# MY2, MY3, MY4: a pending `flush()` followed moves wrongly

**Found by** an independent tester of the Yjs provider's fixes (a model).

| Symptom | Cause | Fix |
|---|---|---|
| MY3: an offline editor used 2 GiB after 17 moves. | Each waiter of a moved subdocument flushed the whole tree again, so each move doubled the waiters. | Waiters only record the move, and each call of `flush()` repeats in one loop. |
| MY2: a failing `flush()` froze the page after a destroyed instance was inserted again. | That instance counted as moved for ever. | It counts only while its parent lacks it. |
| MY4: `flush()` resolved without the edit after a move and `doc.destroy()`. | The repetition found only empty instances. | It fails if the provider has ended, or a document with moved, unsaved changes was destroyed. A provider's end also fails a flush that waits only for subdocuments. |

**Cost.** None measured: 30 moves take about 2 ms each.

**Tests.** `yjs-subdocuments.test.ts`: "each move adds no waiters ...", "a flush fails at the client's end ...", "a pending flush fails if ..." and "destroy fails a flush ...".
