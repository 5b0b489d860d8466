# Review of changes to fault tests

## Problem

Six checks changed after they had failed. A model that wrote none of them compared each with the promises P1 to P5.

## Verdicts

| Change | Verdict | Reason | Action |
|---|---|---|---|
| Acceptance tests start with `waitUntilSettled`, after one saw `copyCount=4` | As strict | A shard that moves has four members, which no promise forbids. The assertion is still exactly 3, and the wait also requires every move to finish. Faults during a move are left to the simulation and to the one test that fails servers in sequence. | None |
| A conditional append's predecessor follows the client's Javadoc | As strict | P3 says when an append may apply, and that check is unchanged. The rule only excuses a conflict, and it adds that the predecessor must have applied. | None |
| A node may stop at its disk reserve | Too loose | The message "disk is full" excused a stop on any node, even with 1 TiB free. | The stop is excused only if a fault limited that disk during the process's life. |
| Salvage is permitted, without loss, when one of two members lost its disk | Too loose | Reads were checked strictly, but the final append skipped every sealed shard. A salvage that sealed such a shard at its full length passed, and closed it for ever. A shard also counted as stranded for the rest of the seed. | A shard may be sealed only if every member lost data. It stops counting as stranded when it reopens. |
| Reads pending when a stranded shard is sealed may see a prefix | Right for those reads, too loose after them | Such a read may take effect after the salvage. But the exemption covered every later read too, so a sealed log could shrink repeatedly, against P2. | A sealed log may fall back once for each loss of all members. Later reads must be monotonic. |
| Subscriptions fail after 60 s without progress, not 60 s in total | As strict | P4 lets subscribers lag. The workload has stopped, so progress is finite and every subscriber must still reach the end. | None |

Seeds 1 to 300 passed with the three tighter checks.

## What remains weaker than P1

The simulation lets a stranded shard be sealed at any prefix. P1 protects more: an entry acknowledged by three members, two of which were removed later with their disks intact. A scenario for that case failed at once; see [Published failures](published-failures.md). If the primary changed in between, the entry can still be hidden, which `docs/guarantees.md` lists as a limit.

## Two later changes to the simulated operator

| Change | Verdict |
|---|---|
| It may give up a disk when a flipped bit hit a sole member's only copy | As strict. It must wait two minutes for a repair, the shard must have one member, that server must be the corrupted one, and the status must name the command. |
| After a forced recovery under load it waits only for the controllers | As strict. The step is new, and full convergence is still required once the load ends. |
