# Deterministic simulation

## Problem

The promises must hold under any mix of faults, and the dangerous schedules need several rare events within milliseconds. Real processes give a few such schedules per minute and cannot replay one.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Worker threads | A task runs atomically after a simulated latency. A crash inside it is an `Error` thrown from a file operation. | Real threads that hand over a token would interleave more, but cost a context switch per file operation. Not built or measured. |
| History check | Online. Each payload names its call, and a log's first and last numbers only rise, so linearizability reduces to lower bounds taken at the call. | A search over orderings is exponential and reports long after the cause. |
| Knowing the configurations | Read `ViewUpdate` messages off the simulated network. | Hooks in the controller would put test code in production. |
| Coverage | Count SLF4J statements by template. | A probe API would duplicate the debug lines that rare branches have anyway. |
| Fault mix | A random subset per seed, plus faults triggered by reconfiguration messages. | All faults at once keep the cluster down. The gain of the triggers alone was not measured. |

## Planted bugs

Each was applied to a copy of the source and run on seeds 0 to 79.

| Bug | Failing seeds | Caught by |
|---|---|---|
| No sync of the write-ahead log | 63 | `P1_DURABILITY` 35, `CONVERGENCE` 26, `P4_LINEARIZABILITY` 2 |
| Acknowledging on a majority | 19 | `P4_LINEARIZABILITY` 14, `P1_DURABILITY` 4, `EXACTLY_ONCE` 1 |
| Delivering past the commit point | 50 | `P4_LINEARIZABILITY` 44, `P2_AGREEMENT` 6 |
| Skipping read confirmation | 2 | `P4_LINEARIZABILITY` 1, `CONVERGENCE` 1 |
| Promoting a learner | 40 | `P4_LINEARIZABILITY` 32, `P1_DURABILITY` 8 |
| Trusting every disk, an empty one too | 0, then 2 | `P4_LINEARIZABILITY` 2 |
| Executing a retry again | 59 | `EXACTLY_ONCE` 38, `OUTCOME_HONESTY` 16, `P2_DENSITY` 5 |
| Resuming a subscription one entry late | 60 | `P4_SUBSCRIPTION_ORDER` 59, `CONVERGENCE` 1 |

The trusted empty disk went unnoticed at first, probably because the floor and the comparison of two tails mask it. It was caught after adding a fault that empties several disks while their group is without power. That bug and the skipped confirmation were the weakest detections, because each needs three independent faults to coincide. Two faults now build those situations on purpose: a primary cut off together with a polling reader, and empty disks that return before the intact one. On seeds 0 to 79 the skipped confirmation then failed 16 seeds instead of 2, and the trusted disk 12 instead of 2, all by `P4_LINEARIZABILITY`.

## Bugs found in the product

| Symptom | Share of seeds | Cause |
|---|---|---|
| A server that became a target again never learned | 29 of 300 failed to converge | A change of targets left the version unchanged, and a replica ignores a configuration of the same version. |
| A wiped controller never rejoined | 3 of 400 | It was added, removed and added again under one Raft id. Each replay of the removal terminated it. |
| Acknowledged entries vanished after one disk loss | 32 of 1,000 | Two members, one disk lost, the other restarted before it had reported a position. Salvage sealed the shard at the survivor's commit point, although the survivor held every entry. Reopening from the longest replica when a trusted member answers removed all 32. |
| A sealed shard stayed at two members | 4 of 1,000 | A learner's transfer was aimed at a snapshot beyond the sealed end. Every source refused it, and the learner resumed it for ever. |
| A shard stayed at one member, and the status named no command | 4 of 3,000 | Bits were flipped in the runs of a server that ended as the sole member. It refuses the learners' fetches, and repair reads only from members. |
| An append to a healthy cluster had an unknown outcome | 1 of 3,000 | The shard's horizon was 200 s ahead of the clocks. During a handoff the client resent the write before the old primary's refusal arrived, and so could not restamp it after `EXPIRED`. |

The last three are fixed; [Recovery points](recovery-points.md) covers the first two. For the third, the client remembers which connection still owes an answer to an abandoned attempt, and keeps retrying an expired write until that answer removes the doubt.

Adding operator commands and aimed faults found these:

| Symptom | Share of seeds | Cause |
|---|---|---|
| After all controllers lost their disks, the status advised only `bootstrap` | 47 of 500 | An empty controller cannot tell a new cluster from a lost one. The message now names both commands. |
| The status said "no reply" for controllers that had named `force-recovery` | 3 of 500 | The administration client recorded a failure for every node that a quicker answer had made unnecessary. |
| A pipelined conditional append took effect although its predecessor was rejected | 2 of 20,000 | The predecessor timed out before the client's first view, so it had no request id, and id 0 means "no predecessor". The successor landed after another client's entry. |
| A forced recovery adopted a view without shards | 1 of 100,000 | Without a leader the servers reconnect every 3 s, and the single request for their views fell into that gap. The surviving controller's older log won. The request is now repeated for 2 s. |
| Members of a sealed shard differed, or could not read entries that a log's state named | 9 of 100,000 | See [Recovery points](recovery-points.md). |

## Fuzzing behind the checksums

Flipped bits only ever test the checksums. Rewriting each format's checksums in the test would have duplicated every format. Instead the fuzzer adds a CRC32C codeword, which changes 5 to 7 bytes and no enclosing checksum. It cannot change one field alone, so most mutations fail early in a parser.

| Input | Before | Now |
|---|---|---|
| A batch header with a negative length | `NegativeArraySizeException` | The log ends there |
| A stored change that does not parse, or contradicts its key | The node stopped at every read of it | The query is refused; a chunk whose keys do not parse is repaired |
| An unknown record type in `raft.log` | An unchecked exception | A refusal to start that names the file |

After the fixes, 10,000 mutations of each of five kinds of storage file and 5,000 of `raft.log` passed.

## Wrong guesses in the simulator

- A reset closed only the ends that were open. A connection still waiting to be accepted then swallowed data for ever, which TCP does not do. It looked like a stuck learner.
- The checker took a conditional append's predecessor to be the client's latest write. The client links any incomplete conditional append that ends at the expected number, as its Javadoc says. 59 of 300 seeds failed wrongly.
- A full disk was expected to surface as a failed write. The storage stops earlier, at its reserve.
- Only a shard without any intact member was expected to need an operator. The design also stops a pair with one lost disk and no settled report. Permitting the command there, but no loss, exposed the salvage bug above.
- Subscriptions had 60 s to catch up, but one with a buffer of about 100 bytes gets one or two entries per round trip. The check now fails after 60 s without progress.
- Closing a connection with a full buffer dropped its last frames, even the close that a reset had queued. The other end then stayed open for ever, and a learner never joined (1 of 100,000 seeds).
- The forced-recovery step first waited for full convergence under load. In 1 of 100,000 seeds the writes outran a transfer with tiny pages for ten minutes. No promise covers that, so the step now waits only for the controllers, and convergence is still required after the load ends.
- The supervisor first replaced any corrupt disk whose node had stopped, which could hide a crash loop. It now only restarts the node.

## Speed

1,000 seeds, 52,548 simulated seconds, took 19.8 s with 26 threads on a shared 32-core machine: about 100 simulated cluster-seconds per second and thread.

## A stale status in the simulated operator

Seed 3014251 failed `CONVERGENCE` at `8226330`, and the error was in the test. The status rightly named five shards for a salvage. While the operator salvaged the first four, a delayed command reopened the fifth, which regained three members. The operator then compared its old status with that configuration. It now checks all advice when the status arrives, which also covers the shards after one whose command fails.

A model that wrote none of it reviewed the change (1852fab): **the test was wrong, and the new check is as strict.** In the replay, shard 7 had two members of which one had lost its disk, a state that permits a salvage. An injected `salvage` reopened it at 35.580 s, it had three members at 35.741 s, and the old check ran at 35.824 s. With the change, the trace is identical up to that point, and the seed passes.

The condition is the same, and it now applies to every shard that the old code checked, and to some more. Both versions of the operator ran seeds 1 to 300 against three deliberate bugs, and failed on exactly the same seeds:

| Bug in the controllers | Failed seeds, old and new |
|---|--:|
| None | 0 |
| The last intact disk of three members needs a salvage | 46 |
| In a third of the shards, two intact members need a salvage | 27 |
| In a third of the shards, the status names the wrong command | 38 |

A smaller race remains: a delayed command can still reopen a shard while the status is in transit. That would fail a seed wrongly, and hides no bug.
