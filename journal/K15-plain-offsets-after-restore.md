# K15: A plain entry number passes in a restored cluster

- **Found by:** a review of the documented limits (a model).
- **Symptom:** A reader that resumes with a plain number, or with an offset whose tag is zeros, skips the entries that a restored cluster has given those numbers.
- **No fix is possible:** `GET ?offset=7` from a reader of the old cluster and from a reader of the new one are the same bytes, and need different answers. Refusing both would break the documented plain numbers.
- **Rejected:** A restore could skip numbers so that none is reused, but numbers must be dense, and a backup does not know how many entries or logs followed it.
- **What is detected:** Every offset that a server issues has the [tag of its bootstrap](replaced-history.md), and gets 410 from another. A number beyond the end gets 400.
- **Test:** `HttpAcceptanceTest.offsetOfAnotherClusterIsRefused`, and `CursorAfterRestoreTest`, whose `storedEntryNumberSkipsNoEntry` is expected to fail.
