# KS1: a rebuild of property runs that did not fit repeated without pause

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** After one flipped bit, an almost idle server wrote 3.6 GiB in 30 s, and reclaimed nothing.
- **Cause:** An abandoned rebuild restarted at once, ahead of every compaction. [T13](T13-property-merge-filled-the-disk.md) made it need more space, and so more frequent.
- **Fix, cost and test:** Those of [BK4](BK4-upgrade-rebuild-overfills-disk.md). Damaged runs are also deleted after such an attempt, which reserves their space for the next.
