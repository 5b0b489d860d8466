# A disk that release 0.1.0 had replaced is refused (no fix exists)

- **Found by:** a developer (a model).
- **Symptom:** A server got a new disk under 0.1.0, and a controller of that release then wrote a snapshot. If the old disk returns after the upgrade, the server halts and keeps its files.
- **Cause:** That snapshot has only the current disk's id, and a disk of 0.1.0 has no bootstrap id. The returning disk and one from an earlier bootstrap with the same `cluster-id` thus show the same fields to the same state.
- **Why it stays:** A learner keeps the committed records of its disk, so accepting both would serve another cluster's entries. Refusing both costs an empty directory, which the message asks for.
- **Test:** `ReplacedDiskTest.diskIsKnownAfterASnapshotOfThatRelease`, expected to fail.
