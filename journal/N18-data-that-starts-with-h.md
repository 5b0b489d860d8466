# N18: data that started with `-h` printed the help

**Found by** an independent tester of the command line (a model). `gemlog append doc '-height: 20px'` stored nothing and exited with 0.

**Cause.** The parser read the argument as a cluster of short options, the first of which was `-h`.

**Fix.** Short options cannot be clustered. The argument is an unknown option, with status 2, and `--` before it stores it.

**Test.** `UsageTest.invalidUsageExitsWithStatus2`.
