# D6, K10: a majority of the controllers did not suffice

**Found by** an independent tester of the previous release (a model).

**Symptom.** After a power cut with one of three controllers off, nothing was appended until a forced recovery. With five, a vote that an old disk had forgotten could count.

**Cause.** Only a majority plus one could rule out an old disk, and only at a restart.

**Fix.** Data servers vote as [arbiters](controller-arbiters.md), so that any two quorums share two nodes. A cluster at feature level 1, or with fewer than three servers, has none and keeps both limits.

**Tests.** `BareMajorityTest`, `ArbiterFaultTest`.
