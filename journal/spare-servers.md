# A spare server always means three copies

## Problem

An independent tester (a model) cut the network between six servers for 0.7 s, seven times, and then killed one. All 120 of its shards stayed on two copies for over 16 s, although five servers were healthy. Two lost disks then destroyed 36 of 1,000 acknowledged appends. Each outage had doubled every peer's readmission backoff, and a peer in its backoff could not be a witness. The same tester found that returning spares became witnesses only after 5 to 11 s under load, because the throttle paced those proposals.

Both are one mistake: a mechanism that protects latency was allowed to cost a copy.

## Every backoff, throttle and limit

| Mechanism | Could it cost a copy? | Now |
|---|---|---|
| Readmission backoff, for witnesses | Yes, for up to 32 s | It only ranks the candidates. An outage that most peers share no longer raises it. |
| The same, for learners | Yes, where no witness is possible | Skipped while a copy is missing |
| `Throttle`, for witnesses | Yes. The catch-up of the returning servers slows the commits, which shrinks the throttle just when it is needed. | Not consulted. It does not pace a learner's stream either while a copy is missing. |
| No witness while a learner has a stream | Yes, without a bound: a learner's second round waits behind the first rounds of all other shards | Removed |
| Five watched peers | Yes, if three of them were draining, full, slow or quarantined | Each such peer adds another |
| The timeout of a connection attempt | Yes: after a partition, a lost SYN held the link down for up to 1 s | The first heartbeat starts a new attempt |
| `quarantine-time`, 10 s and doubling | Yes: three disks that had stalled once, and one dead server of six | A recovered disk leaves its quarantine when other faults leave fewer than three servers |
| A spare server that only a backup reaches | Yes, for as long as the paths were cut. A later tester (a model) found it. | The primary hands off to that backup, after the timeouts of any cut path, about 8 s |
| A draining target | Yes | It ranks last among the healthy peers |
| `handoff-delay`, `SlowRelapses`, `MoveBackoff`, `max-learners`, `repair-delay`, `transfer-rate` | No. They delay members and primaries, for which witnesses stand in. | Unchanged |
| The limit on a server's incarnations | Yes, after 409 restarts without a completed catch-up, with 240 shards on six servers | Kept, since it bounds [the heap](HD4-segments-of-a-restarting-witness.md). Another spare is used if there is one, and the learner no longer waits for its backoff. |
| The verdict "slow", which outlasts the slowness by 15 s | Yes, if the slow server is the only one left | Kept. That is a cluster of three with a slow member. |

## Options for the backoff

| Option | Result |
|---|---|
| Use a peer in its backoff only below two copies | The old rule |
| Count only outages of that peer alone | Fixes the reported schedule, but not spares that have paused in turn |
| The backoff only ranks | Fixes both. In a cluster of three, a process that pauses for 1 s in every 4 then delayed saves in 20 of 20 rounds, where `FailureDetectionTest` allows 5. It returned as its own witness. |
| **Both, and the backoff still excludes in a cluster of three, if this incarnation was suspected alone** | Chosen. Such a cluster has no spare server, and a slow member must stop delaying its logs. A restart or a shared outage costs no time there either. |

## Two copies for an instant

A later tester (a model) still counted appends on two copies in three cases. The earlier rules restored a copy quickly, but let the removal go first.

| Case | Appends on two copies, on real processes | Cause | Now |
|---|--:|---|---|
| A member is killed while the only spare is quarantined after a stall | 37, 78 | A crash is decided in milliseconds, and the spare ends its quarantine a tick and a heartbeat later. | The proposer names the quarantined spare, and no such copy is removed without a replacement. A disk that is stalled now, full or failing reads is excluded, for which the heartbeat got a flag. |
| The same with a disk that stays slow | 1,442, 1,462 | The same, and the spare ends its quarantine only between its slow syncs. | The same |
| Four one-way cuts among five servers | 450 | A member that reached one peer won the compare-and-set, although another reached two. | The leader replaces such a proposal by a handoff, at most once a second for each shard, since its observations may be outdated. |
| The same, after that fix | 119, 118 | The badly connected server had already become the only member, with two witnesses. | Its proposal waits for up to 3 s while another holder reaches two servers. The others then fence the shard and reopen it. |
| The same, after both | 0, 132 | Probably no commit had followed the appointment of the witnesses, so [nobody else could recover](stored-decisions.md#wrong-guesses). The simulator shows that case. | The primary [tells its witnesses](#telling-the-witness) directly. |

Two real runs of each of the first two faults had no append on two copies.

Delaying every such proposal at the leader would have covered all of them with one rule. It was rejected by reasoning: each second failure would wait for the whole delay, and a copy would still be lost when that is too short.

## Telling the witness

Rebooted controllers know a witness only if a primary has stored its appointment. A commit proves that to the witness, but waits for every copy, including one that is cut off and not yet suspected.

The measure is a sweep in the simulator: a primary is cut from all servers but one, at random intervals, and the shard's other proposals are dropped until a second after the last cut. The table counts the schedules that led to two copies.

| Option | Intervals up to 300 ms; 5 and 6 servers | Up to 900 ms; 5 to 7 servers |
|---|--:|--:|
| Only a commit | 4 of 120 | Not run |
| Start the witness's stream after the primary's sync | Not built: every failover would wait for two syncs in a row | |
| A message at each tick until the commit | 0 of 120 | 2 of 180. The fence or the next cut came before the tick. |
| **The same, and at once after the sync** (chosen) | Not run | 1 of 540 |

It costs one message of a few bytes for each witness when a primary changes its copies. The witness first kept the fact only in memory, and now [stores it](restarted-witness-without-a-commit.md). This was not run on real processes.

If every witness is cut off as it is appointed, none has a segment. That needed [another proof](unreached-witnesses.md).

**The model.** With five versions, `reboots.pml` first violated P2 with this step. The model had kept a witness established after adopting a configuration without it, whereas the code takes a bound only from a current witness. The adoption now clears that state.

## A proposal that waited for its repetition

One of about 4,000 new seeds violated `SPARE_COPY` (80200742, at `4e929d0e`). A primary had proposed to continue alone, and its peers then returned. It can name witnesses only once the leader has rejected that proposal, which happens at the first repetition that arrives a second after the original. The original was delayed, the third repetition came slightly too early, and the backoff put the fourth 1.2 s later. The shard paused for over 2.4 s, and acknowledged nothing on too few copies.

Proposals with one copy are now repeated every 0.3 s. A timer at the leader would save those messages, but the guard would have to store the proposals. `IsolatedServerScenarioTest` checks the interval.

## Wrong guesses

- Four quarantined servers of six seemed enough to lose a copy. They are not: the others then find most peers late, suspect themselves, and remove nobody. It takes a real failure besides.
- The first simulated test of the throttle passed on the old code. With simulated disks, a catch-up slows no commit, so the throttle was at its full rate. The test now slows the disks.

## Tests

`QuarantinedSpareScenarioTest`, `OneWayCutsScenarioTest`, `PromptWitnessScenarioTest`, `DistantSpareScenarioTest` and `ThirdCopyScenarioTest` failed before. The simulation's invariant `SPARE_COPY` failed in 1 of 200 seeds before. That was its first version, which also raised three false alarms in later seeds: it compared only the primary's incarnation number, ignored adopted verdicts, and blamed the primary for an undecided proposal. Whether the final version catches the old code was not run.

On six real servers, the tester's two scripts now show no shard on two copies after the outages, none of 1,000 appends lost, and three copies at the first sample, 1 s after the spares returned.
