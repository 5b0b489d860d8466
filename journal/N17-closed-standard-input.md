# N17: `gemlog append LOG <&-` appended a file of the JDK

**Found by** an independent tester of the command line (a model). The command stored 944,555 entries and exited with 0.

**Cause.** With descriptor 0 closed, the JVM opened its module image there. A closed descriptor 1 or 2 could likewise become a data file of a node.

**Fix.** The launcher opens `/dev/null` on each closed standard descriptor. The input is opened for writing only and the output for reading only, so using either fails and the command exits with 1. The first version left the output writable, and a tester of that change (a model) showed that `read >&-` then reported success.

**Test.** `LogCommandsTest.closedStandardInputOrOutputIsAFailure`.
