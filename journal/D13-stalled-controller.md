# D13: a controller stopped replicating

**Found by** an independent tester of the previous release (a model).

**Symptom.** A restarted controller of five stayed behind, and showed as a follower.

**Cause.** It had copied a newer snapshot than the leader's, and MicroRaft ignores an older one without a reply.

**Fix.** A follower whose log stays behind for 1 s copies the leader's, and the status shows the lag.

**Tests.** `StalledFollowerTest`.
