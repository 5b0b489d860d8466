# K41: `backup verify --bootstrap` succeeded on an empty cluster

**Found by** a review of the documented limits (a model). Without `--compare` the command ignored the cluster, printed a warning and exited with 0.

**Fix.** `--bootstrap` and `--directory` imply `--compare`. The first version omitted `--directory`, which a tester of that change (a model) reported.

**Test.** `BackupCommandTest.exportRefusesAClusterThatHasReusedNumbers`, which replaces the assertion on the warning.
