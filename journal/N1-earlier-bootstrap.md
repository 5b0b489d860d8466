# N1: a disk of an earlier bootstrap joined the new cluster

**Found by** an independent tester of the guards (a model).

**Symptom.** After a second bootstrap under the same `cluster-id`, a server that had kept its disk became a primary. 3 of 60 logs returned the old cluster's entries.

**Cause.** The controllers refused a used disk only before the shards were placed. Later it counted as lost, but its replicas still served as the base of a catch-up. A server or controller left running had the same access, and its high view index made the new leader refuse all commands.

**Fix.** A server stores the bootstrap id in the file `cluster` before it writes its incarnation, and a controller has it in its snapshot. Each `Hello` between nodes carries it, and a mismatch is refused. A disk without a stored id, as the previous release leaves it, must have a disk id that the controllers know. The administration client sends nothing to a controller of another bootstrap.

The id travels in the token field. A connecting node must write its `Hello` in version 1, which has no room for another field, and a separate message would have added a state to each of three handshakes.

At feature level 1 there is no bootstrap id, and only the disk ids decide: see [N1b](N1b-nodes-without-bootstrap-id.md).

**Cost.** One file sync at the first registration.

**Tests.** `EarlierBootstrapScenarioTest`.
