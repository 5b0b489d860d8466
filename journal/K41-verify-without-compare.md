# K41: `backup verify --bootstrap` succeeded on an empty cluster

**Found by** a review of the documented limits (a model). Without `--compare` the command ignored the cluster, printed a warning and exited with 0.

**Fix.** `--bootstrap` implies `--compare`. `--directory` does not, because existing callers pass it to every command.

**Test.** `BackupCommandTest.exportRefusesAClusterThatHasReusedNumbers`, which replaces the assertion on the warning.
