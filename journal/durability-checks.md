# Checking durability per append

## Problem

Release 0.1.0 passed 40,000 seeds and every run of `gemlog verify`. A staggered power cut on real machines then showed acknowledgments with one copy under `min-replicas=2`, and lost seven appends that had three copies, with one disk.

The simulator had been producing such histories all along. Its invariants had been written from the documented behavior, and so excused them.

| Missed | By the simulator | By `verify` |
|---|---|---|
| An acknowledgment below `min-replicas` | A third of the seeds set it, but no invariant read a copy count. | The history dropped the copy count, and the setting was always 1. |
| A salvage that hides a removed replica's tail | P1 was judged per shard, by its *current* members. Once those had lost their disks, a sealed log could show any prefix, an empty one too. The requirement is per append, by the configuration at its acknowledgment. | It never runs `salvage`, and no fault needed one. |
| One copy although a second server runs | Not stated. Three quarters of the seeds also refused to empty a sole member's disk. | Disks were replaced only after stopping nodes of a healthy cluster at one instant, and were kept if they held a shard's only members. |
| A truncated log presented as complete | A seal reset the lower bounds of reads and subscriptions. | As above. |

## Options

| Question | Option | Verdict |
|---|---|---|
| Which disks hold an append at its acknowledgment | Ask the servers, or count their messages | Trusts the code under test. |
| | Recover a copy of every disk | Exact, but one recovery per disk and acknowledgment. Not built. |
| | **Search each synced write for a tag in the payload** | Chosen. It covers every acknowledgment, and needed no change for witnesses. Compression would defeat it, and fail every seed. |
| Whether they keep it | Wait for the other disks to be lost | Needs two more faults at the right time. |
| | Compare entry numbers in a recovered copy of a disk | The first attempt. It had to commit the uncommitted records, trims included, and could not have read a witness's segment. |
| | **Collect the tags that queries reach in such a copy** | Chosen, for one random server about every 1.5 s. |
| An incomplete log | Separate bounds after a seal | The exemption that hid the fault. |
| | **Keep the bounds** | Chosen. A successful read is linearizable without exception, and the surviving entries are checked against the holders. |

Two seeds of 400 first failed `COPY_COUNT` on the release. They passed once appends that may have been removed were exempt: a member that joins after a trim counts as a copy for a retry, and never stored the payload. Five of 8,000 seeds then accused a witness wrongly. It had synced the append as a member, lost or dropped that copy, and was a witness when a retry was answered. A witness now holds only what it synced during that appointment.

## On the release

| Check | Result |
|---|---|
| Seeds 0 to 999 | 426 fail: 190 below `min-replicas`, 111 that need an operator while a member has its disk, 69 truncated logs presented as complete, 34 with one copy beside a running server, 15 in which a log does not serve, 7 in which an intact holder lacks an append |
| Scenarios | The staggered cut, the restart without one server, `min-replicas`, the hidden tail, sealed reads and subscriptions, the late intact disk and all nine cases with a spare server fail |
| `verify --servers 6 --faults STAGGERED_KILL_WIPE_PRIMARY` | 257 acknowledgments with one copy; `COPY_COUNT` and `RECOVERY` fail |

## Faults found in witnesses and fenced recovery

| Symptom | Found by | Cause |
|---|---|---|
| With `min-replicas=3`, a shard never committed again | 38 of 600 seeds | Learners counted as future copies, so no witness was added. They could join only after a commit. |
| A salvage after an upgrade sealed an empty shard, although two servers held its entries | Archived disks of the release | A configuration of version 1 names no former holders, so the first server waited for nobody. |
| A salvaged replica's corrupt block was never repaired | A scenario | The intact replica predated the seal, and so refused to supply it. |
| 1,000 pipelined appends to a sealed log timed out | A scenario with a round trip of 50 ms | A refusal left a gap in the client's request ids, so each took a round trip. Five appends had not shown it. |
| `salvage` threw an exception in the client | 4 of 8,000 seeds | It looked up the shard in the empty view of a restarting controller. |
| A primary received a malformed acknowledgment | 1 seed | A witness that was short of memory repeated its last acknowledgment before it had sent one. |
| Learners of an idle cluster never caught up | 2 seeds | Each page exceeded their free memory, and was fetched again. |

## Planted bugs

Each was compiled into a copy of the classes, and run on seeds 0 to 299.

| Bug | Failing seeds | Mostly by |
|---|--:|---|
| Commits ignore `min-replicas` | 48 | `MIN_REPLICAS` |
| A replaced witness drops its segment at once | 28 | `P1_DURABILITY` |
| A reopened name skips only two numbers | 16 | `P2_AGREEMENT` |
| One restarted tail suffices for a recovery | 15 | `P4_LINEARIZABILITY` |
| Witnesses confirm no reads | 7 | `P4_LINEARIZABILITY` |
| A retry reports the current copy count | 4 | `COPY_COUNT` |
| One intact copy set proves completeness | 3 | `P4_LINEARIZABILITY` |
| A salvage hides the entries before a gap | 1 | `P1_DURABILITY` |
| A salvage drops uncommitted tails | 0, then 2 | `P1_DURABILITY`, and `SalvageScenarioTest` |
| An empty segment bounds the commits | 0 | `WitnessScenarioTest`, written for it |
| Only reliable servers become witnesses | 0 | `WitnessScenarioTest`, written for it |

The dropped tail is the release's own fault, and needs a replica that stops before it has synced a commit. The fault that strands a shard now stops that replica at an acknowledgment, which raised 0 seeds to 2.

## A witness of the other half of a split

Seed 819 reported that a witness lacked an acknowledged append. The audit was wrong. The append had committed on three other servers before that witness was appointed, and only its retry was answered afterwards. The same server was also a witness of the shard's other half, which inherited the record from before the split, and the audit took that sync for a copy of the first half. It now ignores a sync as a witness if the server got the record only in another shard's stream.

The audit still has one such error, in 1 of 4,800 new seeds (90002945). It sees the syncs of a whole server, so it counted a new witness as a holder when another partition of that server synced the record again. The messages show that the witness never got the record, which had committed on two other servers with a copy count of two. Counting only the witnesses that were sent a record would end both errors. That was done later: in a copy of `92e86470`, the seed fails with the old audit, and it and 819 pass with the new. Three more of those seeds failed to converge, for the cause that 2ea74f73 fixes, and pass with it.
