# Rebooted controllers, and disks that cannot show their views

**Found by** an independent tester of the replication core (a model).

## Problem

One member crashed, and the other two acknowledged entry 2. Those two lost their disks, and the controllers rebooted with disks from before the crash. The first member's disk was provably complete, so it reopened the shard and gave number 2 to other data.

After their reboot, the controllers wait for the view of each server that could have made a shard's next decision. An empty disk has an empty view, and that ended the wait like any other.

## Options

| Rule | Verdict |
|---|---|
| Any lost view needs `admin reopen`, as after a forced recovery | Safe, but a power cut that costs one of three disks would block every shard of that server. |
| Keep the shard frozen until the disk returns | The server could not register, and the operator's commands need a fence. |
| **Two lost views, or one of two** | Chosen. Every copy of a commit has stored its configuration, so one lost view among three hides only what that server committed as the only member. |

A view is lost if its disk is new, damaged, from an earlier incarnation or [a restored copy](restore-without-a-reboot.md), or if a member or witness is declared lost. When the shard's last awaited view has arrived, `RebootRules` fences it above every version that may be lost, with `mayBeSuperseded`.

## Wrong guesses

- A stored view with incarnation 0 seemed to mean an empty disk. An intact disk of 0.1.0 reports that too, so the server now says whether its disk was replaced.
- Declaring a sole member's two former holders lost also blocked it, which an existing scenario caught. The operator has already given those up.
- The simulation's `ConfirmationAudit` knew only a forced recovery as the reason for that flag, and failed in over 20 of 250 seeds. It now also accepts it after a reboot of several controllers with that many really lost disks.
- Seed 920220 fenced a shard again during its salvage. A shard that already involves an operator now stays as it is.

## Cost and limit

The shard needs `admin reopen` also if the right disks return later, as after a power cut and a start with unmounted volumes. `StoredView` and each server's record gain a flag.

If the one lost server of three had continued as the only member, and the controllers were rolled back, the disks equal those after a power cut. Its entry numbers are reused.

A tester of this fix (a model) showed the same with five servers, where the lost server had since gained two new members that start late. The model has only three. The shard should stay frozen until every other server has shown its view, which was not built: it lets any stopped server block the shards of a lost disk, and needs its own seeds. `MovedShardViewScenarioTest` is expected to fail.

**Tests.** `LostViewsScenarioTest`; `reboots.pml` with `LOST=2` (479,359 states), and its rules `TWO_LOST_VIEWS` and `LAST_VIEW`.
