# `admin wait` succeeded while a drained server held every replica

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With no spare server, `admin drain` and `admin wait` both exited with 0, and nothing had moved.

**Cause.** The command checked only that no shard was moving, and a replica without a destination does not move.

**Fix.** It also waits for drained servers to be empty, and fails if fewer than three active servers remain. Two decommissions that would leave fewer than three both stay draining, as they must.

**Cost.** A script that drains one of three servers and then waits now fails.

**Tests.** `OperatorCommandsTest.decommissionEmptiesTheServerAfterConfirmation`.
