# K43 to K48: what the fault tests excused

**Found by** reading the tests (a model).

| Row | Excuse | Now |
|---|---|---|
| K43 | Any prefix passed after a seal | Gone with [fenced recovery](fenced-recovery.md): the simulation and the model require every entry that has a holder left. |
| K44 | The loss budget withholds two old disks, and bit flips on two servers | It now injects flips on two servers, and any number of rollbacks to before a start. Scripted scenarios and the model have two undetected rollbacks. An old disk with all others lost is [undetectable](K1-undetected-rollback.md). |
| K45 | Random salvages had no bit flips, and any seal excused any missing entry | `membersAgreeAlthoughOneOfThemIsDamaged` adds flips. A missing entry needs as many lost disks as it had copies. A wipe in `RandomSalvageScenarioTest` still clears what readers saw. |
| K46 | A corrupted node could stop for any reason | Only for a corrupt file. A stop on a disk that another process has filled is documented, and still permitted. |
| K47 | `verify` kept the disks of a shard's only members | Only if they also hold every copy of a copy set, where P1 promises nothing. |
| K48 | `verify` and the model omit features | Missing coverage, which their documents state. Neither model has the loss of the controllers' disks, so scenarios and the simulation alone check forced recovery. |
