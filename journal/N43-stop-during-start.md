# N43: `cluster stop` missed nodes that were still starting

**Found by** an independent tester of the operator's tools (a model). After an interrupted `cluster start`, `cluster stop` exited with 0 and 3 of 6 nodes kept running.

**Cause.** A node writes its pid file only once it listens. `deploy/gemlog-nodes` relied on the same file.

**Fix.** For a node without a valid pid file, `cluster stop` searches the command lines of all processes for the node's directory. `gemlog-nodes` records each pid in `launch-pid` when it starts the process.

**Tests.** `ClusterStartTest.stopEndsANodeThatHasNoPidFileYet` and `nodesScriptStopsANodeThatDoesNotListenYet`.
