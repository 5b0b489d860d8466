# V2: a copy of all disks joined the original cluster

**Found by** an independent tester of the fix for [N24](N24-moved-controller.md) (a model).

**Symptom.** Copies of all disks, started on other addresses and with their own `controllers` setting, reached the running original. Its controllers then halted at every start.

**Cause.** That fix made nodes connect to the addresses on their disks, and a copy has the original's bootstrap id and Raft identities.

**Fix.** A controller uses and hands out the published addresses only if its own is among them. A server uses its stored addresses only while its `controllers` setting is unchanged. A server fetches no view from a process that its own view does not name yet, while the leader or the previous process of that id responds.

A second tester found that a copied server without a leader of its own could take the original's view and run there under the same incarnation. A server now halts when the view names another process for its incarnation.

**Second symptom.** An original without a leader took the view of the copy of a stopped server. That was thought to equal a restart of that server, but the copy follows other controllers.

**Second fix.** Each link between servers begins with an empty view update that names the sender's process and controllers. Earlier builds ignore it. The receiver closes the link if it knows neither the process nor any of those controllers, also if the copy has the original's incarnation.

A test of this showed a copy whose settings also named an original controller. It received only changes, never saw the process of its own incarnation, and kept proposing as the original. A server now fetches the whole view from controllers that its view does not name.

**Cost.** One small message per link. A server that has missed the move of every controller and the restart of every peer is in the same state as that original, so it waits until it is restarted with the new addresses.

**Test.** `CopiedClusterScenarioTest`.
