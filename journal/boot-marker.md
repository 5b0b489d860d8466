# The boot marker, and waiting where disks prove nothing

## Problem

Three known bugs reused entry numbers: the last disk of a shard was rolled back; two disks were, and the third was late; every controller was. Each was argued to be [indistinguishable](K1-undetected-rollback.md) from a power cut that had to need no operator. That argument assumed that all evidence is on the disks, and that a power cut must never block.

Waiting in every such state was tried in 0.2.0 and undone, because a disk after `kill -9` proved as little as one after a rollback. Any crash of two servers would then have needed the third. So the work has two parts: make the unprovable state rare, and wait in it.

## Options for the evidence

| Option | Result |
|---|---|
| Record each commit with the controllers | Puts them on the write path, and stops appends while they are down. |
| The kernel's boot id, stored on the disk | Shows that no reboot occurred, but not that the directory was not replaced by a copy. That is how the reproduction on real processes rolls a disk back. |
| A second file on the data disk | Is in the same snapshot. |
| **The durable position in a mapped tmpfs file** (chosen) | Survives the process, and is in no disk snapshot. It costs one store per batch and no system call; that was not timed. |

## Servers

The marker has the log's nonce, its durable position, and the first incarnation from which on the disk is complete. The first design keyed it by disk id and incarnation. The nonce is better: it is already in the checkpoint, is new at each start, and tells apart two copies of one disk, so the original is not called damaged after a start on an older copy. Keeping the first complete incarnation in the marker needed no change of the disk format, and lets uncertainty persist: a crash after a reboot proves nothing about the time before it (`MARKER_CHAIN` in the model).

A start draws a new nonce, and a crash between saving it and updating the marker counted as a reboot. That was safe, but the simulation could then not assert that only a reboot leads to `admin reopen`. The marker therefore accepts both nonces during that step.

A missing marker is always safe, which decided the rest. It is ignored unless its directory is on a tmpfs and private to the user. It is copied to a new file at each start, so that two containers with the same path and a shared `/dev/shm` cannot lower each other's position. Each start deletes the markers of directories that no longer exist.

**The last disk.** Refusing "one rebooted disk" by counting bounds was too coarse: a witness without records has no bound, yet its running process proves that its copy set lost nothing. The rule is per copy set: two disks, or one that is complete. The same wait applies to a rebooted sole member whose floor a forced recovery has lost.

**Two disks** wait for the other current copies, not for former holders. Waiting for those would block every shard of a server that had died before the power cut.

## Controllers

A controller's marker has the fingerprint of its log's last frame and a random boot id, which changes unless the fingerprint matches. Every Raft message carries the id, so a leader knows the boots of all that elected it. A flag that each controller clears by itself was rejected: a leader could die between the clearing and its own reaction. Instead the log records the ids, and two unrecorded ones start the wait.

The first plan was to let a server end the wait by showing its view *index*. That fails: the restarts of the other servers take the rolled-back log beyond that index within seconds. The late server then looks up to date, and two cleanly stopped backups reopen the shard before its inventory arrives. So an affected shard keeps its version until its copies have shown their views, and a higher version in one of them is adopted (`VIEW_ADOPTION`). A server cannot register before that, since it would overwrite its stored view.

Floors are in no view. With an old floor, a removed member passed for complete although the sole member was running (`OUTDATED_FLOOR`). Marking the floor inexact would have demanded `admin reopen` after every power cut of a sole member, so the recovery only has to hear that member.

The first version awaited only members and witnesses, and the model excused the consequence: a former member replaces a dead sole member at its floor, commits, and is away when the rolled-back controllers hear from the old one. Awaiting the former holders looked too expensive, since those of a sole member are usually down. But the wait needs several rebooted controllers too, and none of the 144 scenarios about reboots, sole members and controller outages ran into it. So such a shard now awaits all holders (`AWAITED_HOLDERS`), and the model has no excuse left. A sole member that kept running must not raise its floor meanwhile, which made a refused floor temporary for the first time: the server now repeats it.

That fix first awaited all holders of any shard that was fenced or had one copy. Restarted members fence their shard *after* the reboot, so a cluster with one dead server stayed blocked after a power cut or an upgrade. An independent tester (a model) found that on real processes. The wait now applies only while the floor is the one from before the reboot.

## What remains

The decisions that no server had stored were [closed later](stored-decisions.md).

- Several disks are rolled back across a reboot, and no current copy is intact. Blocking there would block after every power cut.
- A paused leader can commit one entry that it had prepared before two other controllers were rolled back.
- If the late server's index is the higher one, the leader still stops for a forced recovery. Servers that registered meanwhile [keep running](halt-after-a-discarded-registration.md).

## Cost

After a power cut, a server that stays down blocks its shards until `declare-lost`. In a [staggered cut](staggered-power-cuts.md) with two last servers and one lost disk, the operator now runs `admin reopen --all`. Tests of the withdrawn promise failed in about 20 classes. They now run the advised command, or set `cold-recovery-wait` where the old behavior is their precondition.

A salvage can now replace a confirmation although every copy set has a disk left. If the salvaging member then loses its disk before another has joined, the seal is gone and the shard needs a second salvage, which finds the former holders' records again. The simulator reported that as a needless command (seed 75 of `6292ca45`, 53126403 of `a72291db`), since every earlier salvage had implied a lost copy set. It now counts such a shard as stranded.

That second salvage is necessary. The lost disk may have had the only copy of entries that were read after the first, so continuing without it is a new loss, and only an operator knows that it will not return. `LostSealScenarioTest` first expected no such command. It now shows that loss, and that the second salvage keeps the rest.

The fault that rolls a disk back without a reboot counted as always detected. In seed 50781858 of `a72291db`, the machine lost power before the next start, the other member's disk was emptied, and the simulated operator confirmed the old disk with `admin reopen`. That is a rollback across a reboot with a false confirmation. Budgeting the fault as an undetected rollback would have kept it off every last disk, so the simulator instead empties the disk in that one case.

One more random number in the controllers also broke two unrelated scenarios. One allowed 600 ms for a takeover that is documented to take up to 625 ms, and failed for 4 of 6 seeds. The other depended on a race in its setup.

**Tests.** `RebootScenarioTest`, `OldControllerDisksScenarioTest`, `RebootAcceptanceTest`, `WalMarkerTest`, `MappedBootMarkerTest`; the models `recovery.pml` and `reboots.pml`.
