# K15: A plain entry number passes in a restored cluster

- **Found by:** a review of the documented limits (a model).
- **Symptom:** A reader that resumes with a plain number, or with an offset whose tag is zeros, skips the entries that a restored cluster has given those numbers.
- **No fix is possible:** Let a backup hold a log with one entry. Numbers are dense, so a restored cluster that accepts two appends numbers them 2 and 3. In one history, a reader gets entry 2 from the restored cluster and sends `GET ?offset=2`; the only right answer is entry 3. In the other, the original cluster gave the reader an entry 2 after the export, and the restored one gave its entry 2 to somebody else; the same request must not get entry 3 alone. The restored cluster has the same disks and receives the same bytes in both. Waiting adds nothing, since the original is gone, and refusing both would break the documented plain numbers in every restored cluster.
- **Rejected:** A restore could skip numbers so that none is reused, but numbers must be dense, and a backup does not know how many entries or logs followed it.
- **What is detected:** Every offset that a server issues has the [tag of its bootstrap](replaced-history.md), and gets 410 from another. A number beyond the end gets 400.
- **Test:** `HttpAcceptanceTest.offsetOfAnotherClusterIsRefused`, and `CursorAfterRestoreTest`, whose `storedEntryNumberSkipsNoEntry` is expected to fail.
