# The final checks of 0.4.0

The product was frozen at `09b7816b`. Only `417961c3` changed it afterwards, in the Java client's [waiting forks](close-with-waiting-forks.md).

## Recorded histories

An independent tester of the promises (a model) recorded Java, HTTP and browser clients with default settings. **No history had a violation, no node exited by itself, and every cluster healed.** Its checkers caught 19 of 19 planted errors in histories, and 3 of 3 each in copy counts and `flush()`. One plant was at first no error, and was corrected.

| Servers | Fault episodes | Background appends/s | Checked events |
|---|---|--:|--:|
| 6 | 23: overlapping faults, partitions, splits, wrong clocks | 2,000 | 769,810 |
| 5 | 19: old and empty disks, power cuts | 1,000 | 774,508 |
| 5 | 20: single faults and a partition | 30,000 | 783,192 |
| 5 | 14: single faults, splits | 90,000 | 683,557 |
| 3 to 4 | 16: random faults, reboots, growth | 2,000 | 754,061 |
| 5 | 6, beyond saturation: 1.36 million appends failed | 250,000 | 103,943 |

The browser client of those runs was in Node.js. Seven Chromium tabs separately made 7,721 edits through 24 kills and pauses, and all 14,551 claims of `saved` held. All 12.2 million acknowledgments under a single fault beside a spare server had three copies.

- **Not confirmed:** About 54 acknowledgments had two copies a second after a restart of every node, with two of six servers paused and the spares just registered. Four further restarts did not repeat it.
- **Not covered by these records:** timing, scale, TLS, backups, upgrades, salvages and size limits. Other testers tried the last four on earlier commits.

## Fixes caused bugs

Testers of the last fixes found four regressions, each of which had passed its author's tests: a [saved Yjs value that a quota erased](yjs-deleted-oversized-value.md), a [copy count that was too high](copy-count-of-a-retry.md), the waiting forks, and slow first TLS requests that are closed under a flood. The last stays, as the cost of a bound on memory. The first was a loss, caused by the fix of a bug that lost nothing.

## Simulator

| Commit | New seeds | Failures |
|---|--:|---|
| `e01890c3` | 2,000 from 61000000 | A [lost delete](salvage-after-a-lost-delete.md), and two [shards without a commit](salvage-of-a-shard-without-a-commit.md) |
| `ad929777` | 2,000 from 62000000 | 62000398, a shard that needed a salvage. It resembles those two, and was not traced. |
| `09b7816b` | 10,000 from 63000000 | 63002070 |

**Seed 63002070 is open.** Two controllers restart shortly after a decommissioned server was wiped. One shard then waits for `admin reopen`, although the audit counts none of its disks as lost. That is the safe side, and whether the product or the audit is wrong was not traced.

## Reproduction scripts

All 97 controls pass on `51b8d9c6`. At a load average of about 100, 94 of the 97 scripts pass on the frozen product:

- That of the crash beside a cut link failed in its setup, which found a shard without three members. It passed on a quieter machine.
- That of the import beside small appends had 42% of those fail, on ten cores that it shared with five other clusters and the simulator. On a quieter machine none failed.
- That of the cut-off revocation passes only as an [adapted copy](token-checks-at-the-work.md), which the tester of the promises checked. A stricter copy also gets 401 once the cut has healed.

## The disturbed series

The first three pairs of the [pause at peak load](../docs/performance.md#with-all-reads-and-deliveries) ran on a host that withheld 10%, 5% and 4% of the CPU time from `92e86470`, and 21%, 3% and 3% from `09b7816b`. So three more were run. Times are in milliseconds.

A dash is a run that had no result after 240 s, for a reason that was not traced. The others took 65 to 85 s.

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| Longest save in the pause; the target is 50 | 8,847, 618, – | **–, 80, 101** |
| Longest save while the server returns; 30 | 9,117, 1,667, – | **–, 385, 139** |
| Failed saves; 0 | 10,150, 34,838, – | **–, 0, 0** |
| Other failed operations; 0 | 301,139, 1,164,432, – | **–, 0, 0** |
| Longest delivery | 12,452, 3,932, – | –, 483, 324 |
| Longest read | 12,190, 4,850, – | –, 1,712, 1,425 |
| Save p99 during the pause | 6,292, 453, – | –, 43, 47 |
| Save p99 in the 5 s before it; 10 | 4,817, 48, – | –, 23, 26 |
| Times that a shard lost a healthy member | 4, 240, – | –, 120, 120 |
