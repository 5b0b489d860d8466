# Memory for inherited records

## Problem

Four of about 70,000 simulated seeds never converged. All had three servers, `min-replicas=3` and a small `max-unflushed-bytes`. Their traces repeat one cycle: a witness is appointed, discards the primary's first record for lack of memory, acknowledges nothing and is removed.

The witness's memory was full of uncommitted records: those of its former replica, and another copy in the segment of every earlier appointment. Only a commit releases them. A new primary commits nothing until every copy has all of its inherited records, and no other server could take the witness's place. A restart reloads the same records.

## Options

`InheritedRecordsScenarioTest` interrupts the commit of one 200 KiB record with 1 or 10 power cuts, under a limit of 384 KiB.

| Option | Result |
|---|---|
| Discard the old uncommitted records | Not built. They may be the third copy of acknowledged appends. |
| Continue the old segment under the new appointment | Not built. The recovery's proof ties a segment to one appointment, and the former replica's records would remain. |
| Close a finished segment: store its commit position in the header, and flush all of its records | Alone, both cases still deadlock, on the former replica's record. |
| Inherited records wait only for a pending flush | Alone, one power cut passes. With ten, the memory audit failed at 1,236,185 bytes. |
| Both of the last two | Chosen. Both cases and the four seeds pass. |

The limit can now be exceeded by one copy of the inherited records of the shards that a server follows. Their primaries admitted at most a quarter of `max-pending-bytes`, plus one write, per shard.

## Other faults that long runs found

| Fault | Cause | Fix |
|---|---|---|
| A witness stopped with a decoding error | A delayed fetch named only a slot, which held a later segment by then | A fetch names the segment's whole range |
| A read of 14,771 entries timed out | With a read-ahead of 4 KiB, the first page had 6,018 entries and the next ones 4 | A page above twice the window starts no read-ahead |
| An append was refused 3 s after a disk had stopped being full | A broken link lost the only report of ample space | Every new link repeats the report |
| A sole member with an intact disk asked for a salvage | `force-recovery` had made its floor inexact, and the proof then required a disk of every former copy set | A sole member that reaches the known floor is a bound, like any other member |
| A read returned deleted entries | A sole member committed the delete, and its disk was rolled back. Its delayed proposal then added a witness, and with two copies the proof ignored the floor. | A single bound must reach the floor of any former sole member |
| A repair charged 1.2 MB to a limit of 66 KiB | It stored every change in the range of the damaged chunk at once, here 3,624 | It restores page by page, and a failed search keeps its position |
