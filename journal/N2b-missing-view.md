# N2b: a server without its view file counted as asked

**Found by** a review of the fix for [N2](N2-forced-recovery-from-stale-view.md) (a model).

**Symptom.** Two members stopped, and the third moved the shard away. After the loss of the controllers and of the third's file `view`, `force-recovery` did not wait for the new members, and the shard reopened without their entries. An unreadable file `arbiter` also failed every start of its server.

**Cause.** Only a corrupt view kept a server from counting. A missing one was taken for a disk of 0.1.0.

**Fix.** From feature level 2, only a response with a view counts. An unreadable `arbiter` gives a new arbiter, as a corrupt one does. An unreadable identity, checkpoint or `raft.log` still fails the start: the error may be transient, and continuing would give up the disk.

**Cost.** A server that crashed between its first registration and its first write of the view must be named in `--lost`.

**What remains.** A corrupt last frame looks like a torn one, and so like a view that lags by one write.

**Tests.** `ForcedRecoveryScenarioTest.serverWithoutItsViewDoesNotCountAsAsked`, `ArbiterTest.takesANewIdentityIfTheFileIsUnreadable`.
