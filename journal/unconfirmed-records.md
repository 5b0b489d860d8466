# Records that a salvage can neither prove nor refute

## Problem

A disk stores a commit only after the acknowledgment, so the last records of a surviving disk have no proof. In one history all copies stored them and the client got its acknowledgment. In another, only a deposed primary stored them, and its successor gave their numbers to other entries. Once the later disks are lost, every surviving byte can be equal. P1 demands the entries in the first history, and P2 forbids them in the second.

The [earlier answer](GH2-replaced-delete-before-append.md) told the histories apart by a boundary in the configuration, for which a new primary's writes waited. It had four known issues:

- Without the boundary, a salvage served a replaced append or applied a replaced delete. With 16,000 shards the view kept only 2 to 8 positions, and a forced recovery could lose all.
- A rebuild left a gap although a former member had the entries, without a proof.
- Twice, a shard waited for the controllers if they failed just after a failover.

The wrong assumption was that a record must be either in its log or gone.

## Decision

A salvage stores such appends in another log, with their numbers and timestamps, and the error of the sealed read names it. The entries that such a trim or delete would remove move there too. That answer is right in both histories, so evidence only improves it.

A record is *confirmed* if a known commit covers it, or if its disk's log ends in the last epoch before a salvage's fence. It is *replaced* if a later epoch has a record at or below its sequence.

### Where the entries go

| Option | Verdict |
|---|---|
| A file on the salvaging server | One copy, and no client can read it. |
| A hidden log, read with a flag | Every client, the listing, the backup and the delete need the flag, and clients of 0.2.0 lack it. |
| A suffix that the hash function ignores | The shortest name, but it changes the shard of existing names, and old clients route it wrongly. |
| A name with 16 digits that are searched until it hashes to the same shard | Chosen. It is an ordinary sealed log for every client and tool. The search takes as many hashes as there are shards, so the primary caches 256 results. |

The first design made the name a function of the log alone. A second salvage that had lost that log would then have reused its numbers, and a delete between two appends would have joined two lives of a log. The digits now depend on the salvage and on the run of consecutive entries.

A longer name matches more token prefixes: `doc/7.` would have read the entries of `doc/7`. A prefix must therefore end before the suffix.

A log whose only entries are unconfirmed is stored as an empty one. Otherwise `accept-loss` would return its name to service, and no reader would see the error.

### Possibly removed entries

Leaving them in place needs no copy, but serves entries whose delete was acknowledged, and the failover without a boundary is now more frequent. The model's rule `REMOVALS_APPLY` shows that. The copy is paged and waits for disk space. If a block was unreadable, the entries from there on at first stayed, since a trim would erase what a repair may restore. The copy [now skips](salvage-served-deleted-entries.md) a corrupt block.

## The boundary

| Option | Decisions before the first write | Verdict |
|---|--:|---|
| A second compare-and-set, or the takeover carries the tail after a barrier | 2 | Removed, with `EpochRecorder`, the barrier and the backup's limit on acknowledgments. |
| The same compare-and-set, without the wait | 1 | It raises the version and sends a view to every server just after a failover. |
| No boundary | 1 | Every acknowledged last append of a deposed primary would be unconfirmed. |
| A statement of the epoch's first commit, in the batch of floors | 1 | Chosen. |

The old boundary said what a primary had inherited, which a later primary could undo, so it applied only under conditions on the surviving tails. Recorded after the first commit, it is two committed positions, and true for ever. It needs no version, is never published before a salvage, and may be dropped. The model's rule `BOUNDARY_COMMIT` shows the wrong answer of an earlier one. For the same reason the boundaries that 0.2.0 stored are discarded.

Two other sources of evidence looked sound, and are not:

- **A sole member's floor.** It can be raised after a join is decided, above what the new backup has.
- **The tail that a recovery inherited.** If its primary commits nothing and loses its disk, the next recovery can choose a log of a higher epoch without that tail. The repair of damaged blocks relied on it, and now takes only tails that the next recovery's branch continued.

## Checks

- The simulator had excused a salvage that served another entry at a number whose holders were all lost. It no longer does, and it looks for each acknowledged append in the unconfirmed logs.
- A new fault cuts a primary off and empties all other disks. With the boundary recorded, none of 200 seeds produced an unconfirmed record, so the fault now also loses the boundary. A mutant that serves unconfirmed records then failed one of 500 seeds, but one that drops them failed none: a primary that is cut off has acknowledged none of its last records. The fault now also strikes directly after an acknowledgment, and that mutant fails too.
- `ReplacedRecordSalvageScenarioTest` runs both histories of each case and expects one answer. `UnconfirmedEntriesAcceptanceTest` reads the entries from real processes.

## What remains

A forced recovery that loses a failover together with every disk that saw it needs no salvage: the deposed primary's disk is then a complete copy of all that anyone knows. That is the stated limit of `--lost`.
