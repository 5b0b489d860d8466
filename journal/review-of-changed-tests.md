# A review of the tests that were changed after a failure

An independent reviewer (a model), who wrote none of them, compared these tests between `8f88f5e8` and `87f84793`.

| Change | Verdict |
|---|---|
| `HttpTransportTest` repeats an unsent request | Weakened: it also repeated a sent request that was reported as unsent, which the checker would record as a rejection. It no longer does. |
| `DescriptorLimitAcceptanceTest` permits two repeats | Weakened: two removals for lack of descriptors passed as stalls. A twin with the long timeouts permits none again. |
| The sweep gives 256 prefix deletions 8 minutes instead of 2 | Weakened, and not restored, since the product misses the first limit. `ManyDeletionsScenarioTest` shows the cause. |
| The six uploads open their connections first | As strict: the sizes and statuses are the same, and all six overlap. |
| The test of incomplete input polls for 20 s instead of waiting 0.5 s | The same bound, but no longer a deadline of 0.5 s, which was never promised or met. It gained HTTP/2 and two assertions. |
| `RequiredWitnessScenarioTest` | The same bound. It demanded appends past that bound too, and now demands that exactly those [wait](join-before-the-first-commit.md), and succeed later. |
| `RestartedWitnessScenarioTest` cuts the power instead of killing a process | As strict: after a kill, [another proof](unreached-witnesses.md) would hide the tested one. A third case keeps the kill. |
| `IndexCapacityScenarioTest` first spends the reserve | As strict: the delete's entry number of 0 still proves that all creations were refused. |
| Seven uses of `disableSuspensions`, and `QuietClusterCommandsTest` | Each is a control, or has a twin with the defaults. |
| `ConnectionLimitsAcceptanceTest` has the long timeouts | It has no twin. The descriptor test and the sweep's quick probes reach only some of its limits under the defaults. |

## Expected failures

Five scenarios accepted any `AssertionError`, which includes a timeout of their setup. They now accept only `OpenBugError`, which wraps the assertion of the symptom, and assert the rest first. With `scenario.seed` from 1 to 5, each failed on that assertion.

That exposed one hidden failure. `ManyClientsScenarioTest` had never reached its last assertion, which fails too: after 9 s at twice the capacity, writes are still rejected 1 to 2 s after the load has fallen to a quarter of it. The [backlog of the onset](admission-under-overload.md) is the probable cause, so it counts as the same bug.

Four known issues got their first test: the prefix deletions (9.3 s for 256 prefixes of one log, against 65 ms for one prefix of 256), the delete of many versions, the slowness of a start, and the heap of a merge after a move. The second counts the changes in one record, since code takes no simulated time. For that reason, the delays of a return, of growth and of the first splits have no scenario. `DroppedLogsTest` measures only what a merge of runs collects, and not the later merge of the index files.
