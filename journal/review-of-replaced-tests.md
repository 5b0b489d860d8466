# Review of the tests that 0.3.0 replaced

A failing fault test may be replaced only by one as strict. An independent reviewer (a model) read every change to an existing test, checker, fault budget and Spin configuration since `4cc2db7`. Three reasons were accepted: releases no longer run together, two members no longer suffice after a power cut, and a fixed wrong answer changed the expected result.

## Too loose, and tightened

| Change | What it missed | Action |
|---|---|---|
| `FailoverScenarioTest` allowed 410 + 225 ms instead of 600 | A real delay: a wait of 125 ms was tested only every 100 ms. Of 40 seeds, the original failed 20 at `4cc2db7`, and the replacement 16. | The wait is a timer, and the limit is 600 ms again. All 40 pass. |
| `SPARE_COPY` excused a configuration with any undecided proposal that has a witness | One that only keeps a witness | The proposal must add a copy |
| The simulator permits a request for `admin reopen` once any copy has rebooted | Emptying a disk reboots its machine, so every lost disk satisfied that | A disk must have survived a reboot |
| `interruptedSalvageLosesOnlyTheBlockAndMembersAgree` returns if the damaged block was obsolete | 5 of 30 seeds no longer salvaged | It damages further blocks until a salvage is needed |
| The black-box checker accepts a subscription that ends as deleted | It also accepted one that continued into the recreated log | That violates `SUBSCRIPTION_ORDER` |
| `VerifyCommandTest` expects right timestamps despite a clock jump | It would pass without a jump | The report shows the times that the servers last read, and the test expects 10 minutes each way |
| `OMISSION_DAMAGE` has larger bounds | No search with the rule had them, so the counterexample could have had another cause | `damaged-of-three` passes, with 3.4 million states |
| `StaggeredPowerCutScenarioTest` runs `reopen` and `declare-lost` | Nothing under load showed that crashes need neither | Both schedules also run without the reboot, and without an operator |
| `LifecycleScenarioTest` crashes the controllers instead of rebooting them | The TTL during the new wait | Another case has that wait |

Two attempts at the check of `reopen` raised false alarms, the first in 7 of 500 seeds. They tested the disk in each view, but a shard still asks for a confirmation just after its last disk is lost too. The check now remembers that the disk returned after a reboot, and passed those and 400 further seeds.

## Accepted

| Change | Reason |
|---|---|
| Other scenarios that run `reopen` or `declare-lost`, and `CompletenessProofTest` | In each, the last disk or several copies have rebooted. None follows one server's death. `RebootScenarioTest` has the cases without a reboot. |
| Scenarios that set `cold-recovery-wait=2s` | A recovery from two rebooted disks is their precondition, and their assertions are unchanged |
| `IndistinguishableLossScenarioTest` | Three expected failures became passing tests in `RebootScenarioTest`. The two without a fix now assert what is promised. |
| `RECOVERY_POINT` with `TIMED_WAIT` | Only that setting still reaches the rule, and `timed-wait` passes with the same bounds |
| The setup of `BoundaryOutageScenarioTest` retries | It asserts that it reached its state. An expected failure now passes, for 40 of 40 seeds. |
| The salvage and boundary tests, and `SalvageAudit` | They require the exact contents of the log and of its unconfirmed logs. A salvage may no longer replace any entry that was seen, which is stricter. |
| The case that moved from `CorruptBlockScanTest` | It was an expected failure, and passes as a scenario |
| `RecoveryTest` corrupts no empty file, and `SimulatedNetworkTest` has a larger buffer | An empty file has no byte, and the buffer still holds exactly one message |
| 12 Yjs tests | They required a deleted document to return. `yjs-deletion.test.ts` requires the opposite. |
| The tests of feature level 1, `OffsetCarryTest`, `ProducerPropertiesTest`, and the assertion of the read lease | Their subjects are gone |
| The producers' and stock clients' tests | A duplicate gets its own offset, and Yjs rules need a prefix. The test of digits only avoids a spread of two million arguments. |
| `SPARE_COPY` identifies the primary exactly, and excuses a spare that is reported as slow | The first was a plain error. The second follows the rule for witnesses. |
| The loss of the only salvaged replica strands a shard | No other disk has the seal, and the audit of the entries is unchanged |
| A rollback without a reboot empties the disk if a reboot follows before the start | It would be a rollback across a reboot with a false confirmation, which is outside the fault model |

## What remains weaker

- `SalvageAudit` accepts any acknowledged append in an unconfirmed log. Only the scenarios would notice a salvage that confirms too little.
- `SPARE_COPY` trusts the servers' own verdicts of lateness and slowness. It times the proposal of a witness, and only `CONVERGENCE` would notice that the controllers never decide it.
