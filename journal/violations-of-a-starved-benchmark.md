# The Yjs benchmark reported 282 violations on starved servers

- **Found by:** a developer (a model), in one run of `compare-yjs` whose four servers together got a quarter of a core.
- **Cause:** The checker counted a tab or reader as a violation if its content differed, but also if it was merely incomplete after 20 s in which no tab of its thread had become complete. It then closed the tabs with their unsaved edits, so the readers were incomplete too.
- **Fix:** A violation is now content that is not in the schedule, a difference between complete documents, or a loaded reader that lacks an acknowledged edit. The rest is `incompleteCount`, which also fails the run. The timeout is unchanged.
- **Test:** `benchmark-verdicts.test.ts`.

## Runs

Four servers shared one core of a busy machine, in the last three runs with a busy loop. To see how the runs end, the new checker waited until nothing had completed for 120 s.

| Tabs | Servers, cores | Checker | Save p99, s | Violations | Incomplete |
|--:|--:|---|--:|--:|--:|
| 1,500 | 0.87 | Old | 61 | 0 | |
| 3,000 | 0.49 | Old | 112 | 0 | |
| 1,500, with the loop for 240 s | 0.26 | Old | 44 | **1,758** | |
| 1,500, with the loop for 240 s | 0.25 | New | 225 | 0 | 1,768 |
| 1,500, with the loop for 110 s | 0.24 | New | 125 | 0 | 0 |

So the count came from waiting, and no document was wrong: once the loop had ended, all 76,939 saves completed, and every tab and reader was equal. The original run's documents were not kept, so that run itself cannot be checked.

**Wrong guess:** long latencies alone would trigger it. It takes a cluster that completes almost nothing: at a quarter of a core, most tabs did not even open until the loop ended.
