# Rebooted controllers, and disks that cannot show their views

**Found by** an independent tester of the replication core (a model).

## Problem

One member crashed, and the other two acknowledged entry 2. Those two lost their disks, and the controllers rebooted with disks from before the crash. The first member's disk was provably complete, so it reopened the shard and gave number 2 to other data.

After their reboot, the controllers wait for the view of each server that could have made a shard's next decision. An empty disk has an empty view, and that ended the wait like any other.

## Options

| Rule | Verdict |
|---|---|
| Keep the shard frozen until the disk returns | The server could not register, and the operator's commands need a fence. |
| Two lost views, or one of two, need `admin reopen` | Built first, so that a power cut that costs one of three disks needed no operator. It reused numbers in the two cases below. |
| One lost view makes the shard await all servers, and nothing more | Covers the late servers, but not a server that had continued alone, nor one that the old log does not know. |
| Never continue alone unless a second data server has stored that | Ends the promise that one server and the controllers accept appends. |
| **One lost view awaits all servers, and then the disk or `admin reopen`** | Chosen |

A view is lost if its disk is new, damaged, from an earlier incarnation or [a restored copy](restore-without-a-reboot.md), or if its server is declared lost.

## Why one lost view needs an operator

A tester of the first rule (a model) found two more histories.

1. Both backups lose power, and the primary continues alone. Its disk is lost, and the controllers return with copies from the instant at which the backups stopped.
2. The same with five servers, where the primary had gained two new members, which start late.

The first gives a proof that no automatic rule exists. Let L be any member of a shard, and t an instant at which every disk is idle.

| | History A | History B |
|---|---|---|
| At t | Every machine loses power. | Every server but L loses power, and the controllers' disks are copied. |
| Then | Nothing happens. | The controllers let L continue alone, and it acknowledges entry n + 1. |
| Before the restart | L's disk is lost. | L's disk is lost, and the controllers reboot with the copies. |
| Correct answer | The next entry is n + 1. | That number must not be issued again. |

Every surviving disk has the same bytes in both, no boot marker is left, and the clocks may be wrong. So the cluster acts alike in both, and it must wait in B. Only the operator knows whether the controllers' disks were restored. The proof holds for any size of cluster, and for every shard of which L is a member. It has three premises, and the wait is limited accordingly:

| Premise | Without it |
|---|---|
| Several controllers have rebooted | One that has only crashed proves its disk complete, and no shard waits. |
| L could have continued the shard | Shards of which it is no copy or possible successor do not wait. A lost witness counts, since it can reopen a fenced shard from a replica that it has as a learner or a former member. |
| One server may acknowledge alone | With `min-replicas` of 2 on every server, a second view would show the decision. The wait remains, since the controllers cannot know the setting with which L last ran. |

In the second, the late servers have the entries. A fence above all lost versions would have made them discard those, so `LostViewRules` first keeps the shard frozen until every server has shown its view, and adopts the latest. Then it fences the shard with `mayBeSuperseded`, if a server of that configuration has lost its view.

## Disks that return

With one lost view enough, every start before a volume is mounted would need `admin reopen`. A registration therefore carries the index of the disk's stored view. If that disk is the intact one whose view was lost, and the index is not above that of the reboot, it has acted on no lost decision. Once none of a shard's views is lost, its wait ends. The first version required that of all servers, since a stored proposal may name any; a tester (a model) showed that one dead spare server then blocked every shard. An undecided proposal, a later view, or another reboot of the controllers while the server has its substitute disk, leaves the decision to the operator.

## The same mistake elsewhere

- **A floor.** A sole member showed its view to rolled-back controllers, and lost its disk before it had recorded its floor again. A former member reached the old floor, and reopened the shard. The model had always required the sole member's response, but the code excused a lost one. `CompletenessProof.hasLostFloor` now asks for a confirmation.
- **A second reboot** cleared a server's lost view when it showed its new disk. By reading.
- **A forced recovery** during the wait forgot the lost views. By reading.

## Wrong guesses

- A stored view with incarnation 0 seemed to mean an empty disk. An intact disk of 0.1.0 reports that too, so the server now says whether its disk was replaced.
- Declaring a sole member's former holders lost seemed to need no confirmation. But one of them may have replaced it at its floor.
- The simulation's `ConfirmationAudit` knew only a forced recovery as the reason for that flag, and failed in over 20 of 250 seeds. It now also accepts it after a reboot of several controllers with a really lost disk.
- Seed 920220 fenced a shard again during its salvage. A shard that already involves an operator now stays as it is.

## Cost

After a reboot of several controllers, the shards of one lost disk need `admin reopen --all`, also after `declare-lost`, and any other stopped server blocks them until it starts or is declared lost. Crashes, and reboots of servers or of one controller at a time, cause no such wait. Six scenarios that expected service there now run the advised command. `Register`, `StoredView` and the records of servers and shards gain fields.

**Tests.** On real processes, both histories reused entry 2 before, and are refused now; after the late servers had started, `admin reopen` kept both entries. Two volumes that returned needed no operator. `RandomLostViewScenarioTest` failed in 3 of 60 seeds before, and passes 300. `LostViewsScenarioTest`, `MovedShardViewScenarioTest`; `reboots.pml` with `LOST=2` (615,966 states), and its rules `LOST_VIEW`, `ALL_VIEWS`, `EARLIER_VIEW`, `NO_PROPOSAL` and `ALL_DISKS`.
