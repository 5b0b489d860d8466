# K11b: a disk that missed a rollback joined with different entries

**Found by** a review of the argument for [K11](K11-old-controller-disks.md) (a model).

**Symptom.** Every disk but one server's returned to a snapshot, and the cluster continued. That server started later and became a primary. 9 of 30 logs then returned the entry from before the rollback in place of an acknowledged one.

**Cause.** A recovery point excludes only commits of earlier epochs, but both histories had used the same later epoch, so their positions were equal. The stored view exposed a rollback only until the cluster's view index had passed it.

**Fix.** A starting server compares the [branches](replaced-history.md) in its stored view with the cluster's. If the cluster has another branch within the epochs that the server has seen, it halts and keeps its files.

**Cost.** That server joins only with an empty directory, even if its history added no entry. A history that reuses epochs without any recovery has no branch, and stays a case of K11.

**GS1.** An independent tester of this fix (a model) got the same loss after a forced recovery, which the status advises if the disk's view index is still the higher one. The comparison was limited to one generation, although a forced recovery skips only future epochs. It now always applies. Such a recovery needs `--lost` for the halted server.

A server that kept running is [GS2](GS2-running-server-after-rollback.md).

**Tests.** `PartialRollbackScenarioTest`.
