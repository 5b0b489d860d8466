# V2: a copy of all disks joined the original cluster

**Found by** an independent tester of the fix for [N24](N24-moved-controller.md) (a model).

**Symptom.** Copies of all disks, started on other addresses and with their own `controllers` setting, reached the running original. Its controllers then halted at every start.

**Cause.** That fix made nodes connect to the addresses on their disks, and a copy has the original's bootstrap id and Raft identities.

**Fix.** A controller uses and hands out the published addresses only if its own is among them. A server uses its stored addresses only while its `controllers` setting is unchanged. A server fetches no view from a process that its own view does not name yet, while the leader or the previous process of that id responds.

A second tester found that a copied server without a leader of its own could take the original's view and run there under the same incarnation. A server now halts when the view names another process for its incarnation.

**Limit.** The copied servers still dial the original ones until those have registered as copies. An original that has no leader at that moment takes the view of the copy of a stopped server, which it cannot tell from that server after a restart. Links between servers also identify a process only by its incarnation. The runbook therefore asks for separate networks.

**Test.** `CopiedClusterScenarioTest`; the limit is expected to fail.
